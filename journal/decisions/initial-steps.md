# Steps before the first round

## Problem

mixed-1000 reached its target in round 13, and a round on a real network costs 0.7 s. [Pretraining](pretraining.md) to convergence on the
reference rows saved five rounds, but lost up to .0035 of the final AUC.

## Options

The first steps are strongly damped, and find only the strongest patterns. So the leader takes the same steps on its own rows, and the job continues with
that optimizer state. mixed-1000 with its members merged into 20, 24 rounds, four seeds:

| Steps | Rounds to target | AUC in round 9 | Final AUC |
|---|---|---|---|
| 0 | 12, 13, 14, 14 | .9288 | .9342 |
| **3** | 9, 10, 12, 11 | .9314 | .9357 |
| 5 | 12, 14, 13, 11 | .9304 | .9345 |
| 3, and twice the curvature rows | 9, 13, 11, 11 | .9315 | .9346 |
| 3, and twice the legitimate rows | 9, 10, 13, 12 | .9316 | .9360 |

Four steps equalled three on mixed-1000, and lost .0009 in round 9 of regional-1000. Three took regional-1000 from rounds 21-23 to 14-18. Both have 3,750
fraud step rows, hence one step per 1,200. That also keeps a small reference from determining a broadcast alone.

With 1,000 and 2,000 fraud rows at the members, the steps gained .002. On ledger-40 they lost .002 (ten seeds), because the L1 penalty removed a weak
pattern before members' rows could show it. The penalty of few rows now rises for longer, which restored it (.9024 to .9046, seven seeds).

## A more accurate step

Two two-level designs of 32 runs per table. Cells are the change of the AUC in rounds 8-10, and of the final AUC, in units of .0001. The standard error is 3.
A factor of both designs has the mean.

| Change | mixed-1000 | regional-1000 |
|---|---|---|
| 14 iterations for 10 (**12** adopted) | +3; -2 | +12; +6 |
| Target curvature ratio 1.1 for 0.85 (**1.0** adopted) | +1; +6 | +6; +4 |
| **L1 saturation 0.2 for 0.3** at 40,000 fraud rows | -3; +2 | +5; +9 |
| Continuous input noise .07 for .032 (**.06** adopted) | 0; 0 | +2; +6 |
| **Curvature rows sampled in proportion to their weight** | +2; -3 | +10; +4 |
| A ramp of 9 steps for 7 | -15; +3 | -7; 0 |
| Of 6 | -3; -2 | -10; -4 |
| Twice the L1 smoothing | -7; -5 | -8; -1 |
| Half | -3; -6 | -15; -7 |

Momentum, the three dampings, the average's decay, dropout, the hidden L1 penalty and the initial scales gained at most 7 in any cell.
With all members and every adopted change, four seeds reach the targets in rounds 9-10 and 13-16.
