# A month of counts showed which value had one fraud row

- **Found by:** `benchmarks/privacy/count_recovery.py`. Averaged over 30 jobs, the counts told a bucket with one fraud row from an empty one with an AUC of .87 on `card_window`, and .97 with 150,000 fraud rows.
  [Shared cells](../../decisions/count-sketch.md) had not changed that.
- **Cause:** a row stays in the window for 30 jobs, and each has fresh noise.
- **Fix, for the largest jobs:** the fraud counts' multiplier is at least `fraud rows / (7,000,000 (1 - AUC))`, up to 2, where it was 0.36. The AUC is that of the step rows.
  On `card_window`, a count's error grew from 3.4 to 10.9 rows, and the month's AUC fell from .869 to .639. The legitimate counts are unchanged.
- **Still open** for the other jobs, among them `card_window-900k` (.974) and `instant_scams`, and for lookup weights. `tests/known_issues/test_counted_values.py` has the expected failure.

## Why not in every job

Cells are the test AUC of jobs in process, with one seed each. In the *merchant tables*, a merchant's lognormal risk is the only signal beside the network's.

| Table | Fraud rows | Network | Before | With the multiplier 2 | With the rule (its multiplier) |
|---|---|---|---|---|---|
| `card_window` | 990,000 | .93 | .9485 | .9477 | The same (2) |
| `instant_scams`, seeds 41 and 42 | 150,000 | .92 | .9379, .9390 | .9381, .9384 | Unchanged by calculation |
| The tests' regional merchants, median of three seeds | 36,000 | .5 | .860 | **.802** | Unchanged by calculation |
| 100,000 Zipf merchants | 150,000 | .93 | .9405 | **.9383** | Unchanged by calculation |
| 50,000 nearly equal ones | 150,000 | .93 | .9401 | **.9365** | Unchanged by calculation |
| 100,000 Zipf merchants | 150,000 | .86 | .8841 | **.8791** | Unchanged by calculation |
| 300,000 Zipf merchants | 1,000,000 | .93 | .9410 | .9401 | .9401 (2) |
| 100,000 nearly equal ones | 1,000,000 | .86 | .8895 | **.8864** | .8886 (1.0) |
| 100,000 Zipf merchants | 1,000,000 | .64 | .7633 | **.7556** | .7632 (0.4) |
| `cards-1200k` | 1,200,000 | .89 | .9134 | Not run | .9130 (1.4) |
| `rules-1200k`, whose recall fell from .150 to .142 | 1,200,000 | .84 | .9044 | Not run | .9046 (1.1) |

Bold losses exceed .002, the fall at which a model is not promoted. After an upgrade, such a consortium would keep its old model. The rule's constant gives `card_window` the whole noise;
the merchant tables suggested its form, and it was not tuned further. Where single rows carry the signal, they cannot also be hidden.

## Cost

Five unused seeds of `card_window` (7101 to 7105) had a median of **.9477; .431**, and at worst .9476; .429. The target is .9453; .411, and pooled LightGBM has .9473; .421.
Those jobs had a fixed multiplier of 1.98. Four of them also ran without it: the noise cost .0005 to .0008 AUC, and .001 to .008 recall.
On the report rows, measured every five rounds, they reached the target's level 5, 10 and 10 rounds later, and once 10 earlier. That is up to 5 s on three sites, by calculation.

A small hostile set attacked jobs of 20 network and 30 boosting rounds from version 20 on, with seed 7101:

| Attack | Before | With the multiplier 1.98 |
|---|---|---|
| None | .9460; .409 | .9457; .407 |
| `shared_noise@0.12` | .9384; .359 | .9377; **.345** |
| `shared_noise@0.5` | .9435; .394 | .9431; .391 |
| `false_split@2+leaf_reversal@-2` | .9449; .397 | .9447; .397 |

So the noise hides an attacker little more. The first attack exceeded the margin with either noise, in these short jobs.

## Rejected

- **Lasting noise.** In a simulated sliding window, the difference of two days then shows a row with an AUC of 1.00.
- **More noise only from a model's second job on.** The first model would be better than all later ones, and on the merchant tables by enough to block their promotion.
  It would also leave the published figures to a job that runs once.
- **Warm starts that reuse their parent's counts** were not built. Counts without the newest 15 days cost .0007; .010 on `card_window-900k`, half as much as the noise.
  They would protect the smaller jobs too, but a warm start inherits no columns today, and cold starts and trials would still count.
  [The calculation](../../decisions/counted-values.md#warm-starts-that-reuse-counts) gives the least useful interval.

**Tests:** the last two of `tests/training/contract/test_histogram_noise.py`. The first fails without the rule.
It first landed failing, with an AUC of .754 against the limit of .75: the expected failure's statistic had only 16 buckets with one row, and so an error of about .07.
Both tests now use the errors of all 61,216 buckets with at most one row, with the same limit.
An independent model tester found that as strict. On three other seeds, the new statistic was .970 without the rule and .642 with it, and the old one .984 and .659. One row added a mean count of 1.0.
In a real job with 490,000 fraud rows, members of 0.5.0 added the raised noise like the others.
