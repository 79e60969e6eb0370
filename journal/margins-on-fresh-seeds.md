# Two margins are exceeded on fresh seeds

**Found by** the attack grid, on seeds that tuned nothing. No fix was tried, and no margin was raised.

| Large set: loss against absent; against all honest | Margin | 0.3.0 | 0.4.0 |
|---|---|---|---|
| flights, 250 reference fraud rows, padded label flips, seed 701 (49aaa32) | .019; .025 | .0114; .0188 | **.0198; .0284** |
| One member of 12, worst of nine runs, seeds 801-803 | .003; .004 | .0019; **.0053** | .0025; **.0045** |

Seed 702 of the first cell is within the margin in both releases, so two seeds do not show whether it is a regression. Its cause was not traced.
Both margins were the worst of a few runs. No test shows this: flights is not in the repository, and the second cell needs two million rows and depends on its seed.
