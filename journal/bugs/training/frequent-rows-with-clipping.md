# Clipping hides how frequent a row is

> Superseded in whole or in part by [Equal rows count as transactions](../../decisions/transactions-as-the-privacy-unit.md).

- **Found by** two independent model testers. With 60% of the legitimate rows on a few fares and `reference_fraction = 0`, the AUC was .58 to .64, against .82 in 0.3.0.
  With 40% of the fraud rows equal, 150 held-out fraud rows and default settings, it was .85 to .86, against .88.
- **Cause.** [A row's copies share one norm limit](noise-for-real-rows.md), so that the noise hides each distinct row. The sums then hold no counts:
  a few fraud copies cancel any number of legitimate ones, and a burst weighs as much as one row. This is a cost of that fix.
  A sum that showed a row's count would also reveal the row.
- **A table of few coarse columns** has a second cause; a developer found it while checking honest jobs. The public table `labour` has 33,000 fraud rows, 580 of them distinct
  within members, and an AUC of .545 against .611 with `sum_noise = 0` (.485 against .603 with `reference_fraction = 0`). Its batches have few distinct rows, so they count as short and lose weight.
  All members then weigh about the same in both classes, which removes the signal of a column that differs between members.
  Generated coarse tables whose members have one distribution lost at most .003.
- **Fix for coarse columns.** A batch loses weight only if it is shorter, relative to its request, than the weighted median batch. Neither one member nor a minority of the weight sets that limit.
  `labour` has .609, and .604 with `reference_fraction = 0` (seeds 101-105). Tests: `tests/training/quality/test_coarse_columns.py` and `tests/training/member/test_batches.py`.
- **Still open.** A burst of which no member has over 32 copies: `tests/known_issues/test_clipped_bursts.py`.

| AUC before the fix, mean (worst) of five seeds, in one process | Default | `sum_noise = 0` |
|---|---|---|
| 60% of the legitimate rows on fares, 2,000 held-out fraud rows | .857 (.848) | .859 (.851) |
| The same with `reference_fraction = 0` | .795 (.776) | .857 (.851) |
| 40% of the fraud rows equal, 150 held-out fraud rows | .851 (.813) | .891 (.867) |
| The same with `reference_fraction = 0` | .736 (.693) | .881 (.866) |

## Fix: the excess weight goes to a quantized row

The copies still share one limit. If a row has over 32 times its member's median copy count, the member applies the rest of their loss coefficients to
that row with its continuous inputs rounded to integers (`training/frequent_rows.py`). Five tables without such a row, two with repeated files, gave bit-identical weights.
Tests: `tests/training/quality/test_frequent_rows.py`, `test_frequent_fraud_rows.py`, `test_frequent_legitimate_rows.py` and `test_member_fraud_burst.py`.

| AUC, mean (worst) of seeds 101-105; * with `reference_fraction = 0` | 0.3.0 | Before | After |
|---|---|---|---|
| [A burst that the reference lacks](member-fraud-burst.md), on a grid point | .883 (.875) | .501 (.494) | .884 (.877) |
| The same at a random outlier | .883 (.881) | .543 (.480) | .819 (.563) |
| The same among the legitimate rows | .882 (.875) | .743 (.543) | .851 (.793) |
| A burst at one member of six | .755 (.713) | .720 (.702) | .778 (.743) |
| 40% of the fraud rows equal | .883 (.873) | .853 (.836) | .890 (.869) |
| The same* | .870 (.855) | .736 (.701) | .879 (.862) |
| Fares* | .857 (.851) | .783 (.741) | .853 (.843) |
| 30 columns; one row is 20% of the fraud and 60% of the legitimate rows* | .782 (.756) | .737 (.470); four seeds have .80 | .790 (.786) |
| A join repeats each fraud row 1 to 200 times | .710 (.696) | .743 (.732) | **.736** (.729) |
| Three skewed counts and five flags | .686 (.669) | .699 (.687) | **.693** (.680) |

The run with .563 reached .86, but validation on the reference without the burst selected an early version.

- **Cost in privacy.** The sums reveal a frequent row's grid cell, categories and score. `row_recovery --jobs 12 --views sums --rounds 8 --sums 72 --steps 3000 --dampings 0.3 0.1`
  ran on 500 fraud rows of `synth`, six of them with 100 copies. Their errors were 0.73 to 1.84 before, and are 0.25 to 0.66 now: none is recovered, but one nearly.
  0.3.0 has 0.13 to 0.57, with four recovered. No other row was recovered. Rounding alone has an RMS error of 0.29, so some frequent rows will be within the limit of 0.25.
- **Cost in findings.** One of the first four cases' 20 jobs named an honest member for its distance from the reference. None did before, and 0.3.0 named four.

## Failed attempts

- **Each copy counts, and its member adds noise for the real sensitivity.** The burst reached .65 and honest members were named; with a cap of eight times the mean copy count, .50 (two seeds).
- **Quantized rows with their own loss coefficients.** With 30 columns, no reference and a row that is frequent in both classes, the AUC fell from .80 to between .40 and .69:
  if they replace the exact rows, also with dither or in both classes at once, and if they are added to them. Adding only the difference of the class shares failed with fraud-only members.
- **A step of 1.5** hides more, but gave .80 instead of .88 on a burst (three seeds, with an earlier variant).
- **A threshold of 8 copies** was not adopted. With an earlier variant it raised a burst of 30 small members from .61 to .77, but it would reveal the cell of one customer's monthly payment.
- **Less weight for frequent fraud rows,** with the next attempt. It raised the first tester's table from .699 to .852, and was undone:
  it only moved the loss. With default settings, the second tester measured gains of up to .018 and losses of up to .048; without a reference, a loss of .17.
- **A curvature that counts at most 32 times the mean copy count.** It gave .82 on the first tester's table, but changed no mean above by over .006.
- Scores of distinct rows only gave .63. With fraud copies counted once, a second table fell from .78 to .75. Squared weights gave .56 on 27 distinct rows, against .596.
- **Digests of the held-out table's frequent rows in the broadcast,** whose copies members clip separately. With `reference_fraction = 0`, the two generated tables reached
  .870 and .851 (two seeds). `labour` reached only .565, or .567 with a regularization that counts those copies. Members could also enumerate the digests and so learn held-out rows.
- **The leader assigns the difference of the classes' mean coefficients to its frequent unlabelled rows.** With `reference_fraction = 0`, the fraud table rose from .708 to .871 and the fares from .781 to .851 (six seeds).
  It moves the loss: where members also hold a fraud burst that the held-out table lacks, that burst's weight goes to a legitimate row, for .766 instead of .843.

## Partial results

- **The sum weighs against the step rows only as much as its distinct rows.** Members send the same values. With default settings, `labour` rises from .545 to .612 and the fraud table from .846 to .873 (six seeds).
  The fares stay at .857, and six other public tables change by -.001 to +.002 (three seeds). It has no effect with `reference_fraction = 0`.
  It was undone, because it lost .01 to .16 with [repeated step rows](repeated-step-rows.md) and [patterns that only members hold](coarse-member-patterns.md).
- **A short batch keeps its weight.** `labour` has .607, and .600 with `reference_fraction = 0` (three seeds). But one member could then raise everyone's noise.

**A test that passes only for its seed.** In `test_members_with_false_patterns_lose_most_of_their_weight_with_sum_noise`, seeds 0 to 7 give .41 to .85
against a limit of .5, so `tests/known_issues/test_false_pattern_seeds.py` shows the mean as an expected failure.
[0.3.0 has the same weakness](../screening/false-patterns-keep-weight.md).
