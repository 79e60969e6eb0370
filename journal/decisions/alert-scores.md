# Thresholds, probabilities and reasons

**Problem.** A score is a rank whose scale changes daily: yesterday's threshold gave 2.6 times the
false positives.

**Thresholds** come from the sort that each version's metrics already do. They first equalled a held-out
score; ONNX rounding then flipped that row, and would flip every row tied with it. They now lie between two scores.
On the next day, the 0.1% threshold gave:

| Run | Days | Range | Median | Below 0.07% |
|---|---|---|---|---|
| Seed 0, fraud rate 0.2% | 8 | 0.085-0.099% | 0.090% | 0 |
| Seed 1, fraud rate 0.2% | 8 | 0.067-0.089% | 0.083% | 1 |
| Seed 2, fraud rate 0.1% | 30 | 0.060-0.105% | 0.081% | 2 |

We expected drift to raise the rate. It is too low instead, and late labels account for that: 40% of the day's
fraud is still labelled legitimate in the held-out table, and 0.1% × 0.4 × a recall of 0.45 takes 0.018 points
of the 0.1%. The judge uses final labels. Sampling adds 10%. A correction needs the unreported share,
which the product cannot know, and older, settled rows would miss today's merchants. Neither was tried.

**Calibration** stores the log likelihood ratio, so any fraud rate can be stated later. One slope cannot fit
the floor that indistinguishable fraud puts under low scores, so it is a linear spline, fitted to about 200
rank groups in 1-2 ms. Knots at fraud quantiles alone left that bend inside the first segment; they now
come from both classes. Over the 30 days, the mean probability for a stated 0.1% was 0.079-0.105%.
`alert` and `probability` are opt-in, because programs unpack ONNX's single output.

**Reasons** replace one column at a time with its typical value. That works for any model, and a user can
repeat it with `predict`; it costs one pass per column, 71 µs per row. Gradient methods were not tried,
because a merchant's input is an index. On day 1 of seed 2, `merchant_id` was the first reason for 137 of
288 fraud rows at compromised merchants, and a column that some banks lack for 88.

**Precision.** The default network first scored in float32. Random small weights passed the tests, but a
trained model broke the documented 1e-5.

| Arithmetic | `predict`, relative to the 64-64 network | Largest ONNX difference | Change with a row's position |
|---|---|---|---|
| float32 | 1.3 | 2.9e-5 | 5.5e-6 |
| **float64, with float32 cosines (kept)** | 1.6 | 1e-6 | 0 |

The network's sizes changed between these two measurements.

## Against LightGBM

Day 8, judged on day 9: AUC / recall at 0.1% / recall at 1% on compromised merchants. Seed 0 was used for tuning.

| Model | Seed 0 | Seed 1 |
|---|---|---|
| LightGBM, merchants as out-of-fold fraud rates | .9341 / .246 / .81 | .9418 / .301 / .71 |
| LightGBM, merchants as a categorical feature | .9355 / .272 / .86 | .9428 / .321 / .77 |
| Cold start, first version of the merchant weights | .9441 / .200 / .59 | |
| The same, `cross-entropy` | .9437 / .202 / .58 | |
| The same, `partial-auc` | .9476 / .231 / .65 | |
| Cold start, scaled merchant weights | .9478 / .221 / .78 | .9526 / .310 / .71 |
| The same, `partial-auc` | .9452 / .245 / .78 | |
| Seven warm starts | .9502 / .197 / .59 (first version) | .9548 / .295 / .69 |

Seed 0 with scaled weights ran in process, and the rest on a cluster. Each cell is one run.
LightGBM's best penalty on seed 0 was the grid's largest, 200, so seed 1 compared 200 with 1,000.
Warm starts took 12.0 rounds on average against 22 cold on seed 1, and 11.6 against 26 over seed 2's 30 days,
where they ended at .9599 / .488 against .9592 / .486.
