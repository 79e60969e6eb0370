# More fraud rows gave a worse model

## Problem

The defaults were tuned on at most 40,000 fraud rows. With 1,200,000, the `cards` table of `benchmarks/quality/window/generate_fraud_counts.py`
fell from an AUC of .909 and a recall of .22 at 0.1% false positives to .893 and .045.

Cells below are test AUC and that recall, in process, for tuning seed 1 unless two are given. Seeds differ by about .001 and .01.
The runs precede hashed buckets for rare values.

## Three causes

1. **The damping fell as `1 / N`.** It covers the sampling error of the curvature, which always has 4,096 rows. It now stops falling at 40,000.
   That was believed to be the whole cause, but the first run with the fix still gave .8875 and .047.
2. **The penalties were also damping.** Most merchants are not among the curvature rows, so only the lookup weights' prior limited their steps, and it falls as `1 / N` too.
3. **The further rows were not used.** A round had 40,000 fraud rows, and a member loaded at most 65,536 rows of a class. On `card_window`, the largest
   members hold 194,000 fraud and 1,100,000 legitimate rows, so the model fitted their samples.

| Each with the first fix | cards-1200k | rules-1200k | card_window |
|---|---|---|---|
| Nothing else | .8875; .047 | .8451; .095 | .9254; .306 |
| All penalties of 40,000 rows | .9092; .197 | .8392; .084 | |
| Only the lookup prior of 40,000 rows | .9080; .198 | | |
| Only the network's penalties of 40,000 rows | .8951; .225 | | |
| The ridge of 40,000 rows in the step's matrix, but not in its gradient | .9098; .208 | | |
| Three times the batches | .9086; .226 | .8552; .111 | .9297; .307 |
| That, with 16,384 rows per member instead of 4,096 | .9090; .221 | .8540; .112 | .9347; .324 |
| **The last three together** | .9126; .213 | .8572; .109 | .9339; .302 |
| The same, with only the lookup weights' ridge in the matrix | .9119; .232 | .8553; .104 | |
| That, with the ridge of 120,000 rows | .9072; .082 | .8574; .108 | |

The last three rows had a first version of the [curvature floor](diverging-clusters.md). A stronger penalty moves the optimum, and cost `rules` .006.
The same ridge in the matrix alone only shortens steps.

## The limit per member

On `card_window`, the whole gain of the larger limit came from loading more rows: with batches of 4,096 it had .9345 and .324. The limit was raised anyway.
With the members of cards-1200k merged into 12 of very unequal sizes, batches of 4,096 gave .8996, and batches of 16,384 gave .9081.

It has two costs. The largest member computes up to four times as many rows. And a class with two large holders could reach the 32,000 rows of a sum without noise, where it had needed eight.
So only 4,096 rows per member count towards that threshold. A sum that had noise keeps the same noise. Counting only 4,096 rows for the noise's size too
left bank_pilot unchanged (.9294 and .9295, three seeds), but would give more noise to sums that do not need it.

## When batches grow

They grow from 100,000 fraud rows, so that a day's 40,000 keep their cost also with generous ceilings. Members and the leader compute them from the
class totals in the broadcast. Fixing them at submission would have failed for members without ceilings.

## Refinement ended too early

Refinement ended on a plateau of the AUC, while the recall still rose. That left cards-300k at .203 and .200, below the .214 and .207 of cards-40k.
Its plateau now also counts a fifth of the reference rows' recall.

| Two seeds | Recall without | With | Rounds without | With |
|---|---|---|---|---|
| cards-40k | .217, .211 | .227, .215 | 25, 25 | 37, 34 |
| cards-300k, one seed | .216 | .230 | 33 | 41 |
| cards-1200k | .217, .224 | .224, .229 | 29, 26 | 36, 32 |
| mixed-40k, one seed | .143 | .142 | 27 | 33 |

## The network alone on the presets

    python -m benchmarks.quality.window.compare DATA_DIR...

Cells are the test table's AUC and its recall at 0.1% false positives. fedauc is the network alone with 40 units ([the results page](../../docs/benchmarks/results.md#model-quality) has whole jobs), and shows the median (worst) of the unused job seeds 1101 to 1105.
LightGBM ran once, and the pooled model also has the reference rows. `card_window` ran with `simulate` and three replicas, and `bank_pilot` in process. Empty cells were not measured.

| Preset | fedauc | Pooled LightGBM | The largest member's LightGBM |
|---|---|---|---|
| `card_window` | .9366 (.9359); .323 (.314) | | |
| `instant_scams` | | .9376; .232 | .8718; .076 |
| `bank_pilot` | .9291 (.9285); .221 (.217) | .9338; .251 | .9170; .155 |

`benchmarks.quality.window.generate_fraud_counts` writes tables that differ only in their count of fraud rows. These are medians of the same seeds, in process, on tables that were also used for tuning.

| Fraud rows | `mixed` | `cards` | `rules` |
|---|---|---|---|
| 40,000 | .9387; .148 | .9098; .214 | .8362; .083 |
| 300,000 | .9446; .156 | .9117; .222 | .8518; .105 |
| 1,200,000 | .9457; .159 | .9124; .212 | .8573; .112 |

`benchmarks.quality.window.version_losses` checks whether a job ends 0.005 AUC or a quarter of the recall below an earlier version, beyond sampling error.
None of 50 jobs on those nine tables and `bank_pilot` did. On 17 small public tables, 4 of 85 jobs did: two on loans, with a loss of up to 0.075 AUC, and two on labour, whose recall is about 0.002.
