# A flipped count can pass screening, and shared cells increased its cost

- **Found by:** an independent model tester of the shared cells, on real processes.
- **Symptom:** one of four members with about a quarter of the rows each sends `sign_flip@4` in the first counting round, and is otherwise honest. In some jobs it keeps its whole weight.
  With 20 members and 6,000 reference fraud rows, 1 of 32 real jobs then had an AUC of .9347. In process, an all-honest job has .9695, and one without that member .9668.
  That exceeds both margins of a large set, .017 and .014.
- **The first report** was 3 escapes in 9 jobs and a loss of .04, against 1 in 9 and .006 before the shared cells (c61e260f). More seeds show no difference in the rate.
  That table's weak network has had a cell for each code since f4034fcc. Both commits now have 2 escapes in 20 real jobs on it, and lose .006.

The figures are in process, with 33 rounds, about 165,000 fraud rows and 40,000 merchants. Each cell gives the escapes per seeds, and their loss against an all-honest job.

| Table, and its all-honest AUC | Cells per code at 89fb37d5 | c61e260f | 89fb37d5 |
|---|---|---|---|
| 6 members, .846 | 1 | 2 of 60; .007 | 1 of 60; .006 |
| The same, with shared cells forced | .33 | | 5 of 60; .036 to .041 |
| 6 members, .903 | .6 | 3 of 60; .004 | 4 of 60; .008 to .014 |
| 6 members, .950 | .33 | 9 of 60; .002 | 7 of 60; .013 |
| 20 members, .903 | .6 | | 5 of 60; .011 to .013 |
| 20 members, .981 | .35 | | 0 of 25 |
| 20 members, .970, with 95% of the fraud at 8,000 merchants | .35 | 3 of 45; .020 | 3 of 47; .035 |
| The same, `sign_flip@3` | .35 | | 5 of 40; .026 |
| The same, `sign_flip@2` | .35 | | 6 of 34; .014 |
| The same, `sign_flip@1` | .35 | | 5 of 5; .004 |
| 20 members, .904, of which the 19 honest ones are equal | .6 | | 0 of 27 |

- **Cause:** two parts.
  - The correlation screen has one round and 11 random vectors for a count, and later rounds cannot correct that sum. The escapes occurred only beside other large members. Their z-scores were not examined.
  - The flipped fold's totals are near zero or negative: -14,000 fraud rows, against 68,000 in the others. With a cell for each code, the estimate is the folds' mean. With shared cells,
    `_divide_cells` starts from each code's least cell and uses ratios of clipped cells, which probably lets one such fold distort all estimates. The coarser columns are not the cause: exact ones gave .9378 for .9370.
- **Rejected:**
  - Skipping a fold whose total is negative. It restored one job from .9370 to .9491, of .9498. But a factor of 3 or less leaves the expected total positive, and an attacker can keep any total.
  - A tighter limit on the totals, or scaling the folds to equal totals. Equal rows share a fold, so either can change honest jobs. Neither was measured.
- **A first fix, for shared cells only** (bd8622d5). A fold's *overlap* is the share of the other two folds' prediction that its own table contains, cell by cell. If one fold's overlap is under 0.7 of the median in either class,
  the feature's counts skip it. Mass that an attacker moves to other cells does not restore the overlap. Jobs without such a fold are bit-identical.

| The test's table; all honest, .9764 | Overlaps of the fraud class | AUC of two escapes |
|---|---|---|
| `sign_flip@4` | .22, .46, .47 | .9757, .9759; it lost .027 before |
| `sign_flip@3` | .27, .55, .55 | .9757, .9760 |
| `sign_flip@2` | .35, .65, .66 | .9758, .9755 |
| `sign_flip@1` | .48, .75, .75 | .9761, .9754 |
| `card_window-900k`, all honest: merchants; the least equal of six features | .52, .53, .52; .90, .77, .85 | |

That rule left jobs with a cell for each code open, where the test's table lost .013. It also accepted any false table that contains the true one, such as one with added rows.

## The fix for all jobs

`trees/false_folds.py` replaces the overlap. The leader already estimates the counts without each fold, for the training bins. It now ranks the step rows by each of those rates, and by the rates of all folds.
If the AUC is higher without a fold, by 1.5 standard errors and .001, the feature skips that fold, and the test repeats. It measures the damage itself, so it needs no model of the attack.

- **A wrong guess:** that the legitimate step rows could stay in the counts. Each lowers its own rate, and more so in a table that a flip has shrunk. Three of 32 cases of the property test then kept a fold that cost .018.
  A row's own count is now subtracted.

These are single runs in process, in which member 1 of the test's 20 attacks with `count_inflation`. The last table has lognormal risks, so that the counts' precision matters.

| Table; all honest; without the member | Attacks, with two seeds each | Lowest AUC: first fold; two folds; all three |
|---|---|---|
| The test's; .9764; .9761 | `sign_flip@1` and `@2`, `ipm_offset@3`, with and without shared cells | Not run; .9760; .9747 |
| Lognormal risks; .8928; .8909 | `sign_flip@1`, `ipm_offset@3` and `@4`, `label_flip`, `isotropic_noise@0.03` | .8922; not run; .8871 |

- **Left.** An equal offset in all three folds leaves none to prefer, so only screening limits it.
- **Tests:** `tests/trees/test_flipped_counts.py`, and `test_false_folds_cost_no_more_than_skipped_ones` with four kinds of false table in one or two folds. It replaces the test of the overlap.
  An independent model tester found it as strict. Its cases lack the old test's scaled folds, so that tester ran shares of 0, 0.2 and 0.9 on eight seeds. None was more than .0001 below a skipped fold.
