# Recall by an attack's age and its merchant's size

## Problem

On an independently written generator with late labels and short attacks on a few of 400,000 merchants, fedauc 0.6.0 trailed pooled LightGBM by .018 to .030
recall, and by about .10 on the last week's patterns. The preset `merchant_attacks` has those conditions, so that the loss can be located.

    fedauc synth DATA_DIR --preset merchant_attacks --seed 1
    python -m benchmarks.quality.window.merchant_recall DATA_DIR MODEL...

## Figures

One job each, on real processes. LightGBM has out-of-fold fraud rates and no weights. Cells are the next day's recall at 0.1% false positives.

| Fraud rows of the test day | Count | 0.6.0 | Without weights | With [weights](label-model.md) (813d4608) | Pooled LightGBM |
|---|---|---|---|---|---|
| All (AUC) | | .9115 | .9141 | .9148 | .9153 |
| All | 30,000 | .273 | .270 | .284 | .270 |
| Established patterns | 21,570 | .344 | .338 | .344 | .326 |
| Attacks | 8,430 | .093 | .095 | .130 | .129 |
| Attacks of 0 to 2 days | 3,124 | .009 | .013 | .010 | .009 |
| 3 or 4 days | 1,548 | .182 | .182 | .256 | .258 |
| 5 to 7 days | 2,875 | .126 | .126 | .173 | .173 |
| 8 to 14 days | 883 | .131 | .130 | .195 | .181 |
| Attacks at a merchant without a legitimate row | 569 | .091 | .107 | **.139** | **.262** |
| With 1 to 9 | 2,214 | .240 | .234 | .285 | .312 |
| With 10 to 99 | 2,419 | .056 | .058 | .110 | .081 |
| With 100 or more | 3,228 | .021 | .024 | .038 | .015 |

## What that shows

- The preset reproduces the gap on new attacks, though at .036 and not .10. It does not reproduce the overall gap, because fedauc leads on its established patterns.
- **The loss is at the smallest merchants.** With no legitimate row, 0.6.0 has a third of LightGBM's recall, and the weights close only a part of that. Those values
  have a few fraud rows and nothing else, so noise, shared cells and the prior of three rows would all flatten them. Which of those does was not measured.
- **At large merchants both models fail,** because the window's legitimate rows dilute a few days of fraud. No model sees an attack of under three days. Recent counts
  as further columns would address both groups, which hold most attack rows.
- Steeper weights trade established patterns for attacks: with the power 1.4, they had .318 and .147, and the smallest merchants .209.

The test day has a few dozen active attacks, so each row by age or size depends on a few of them.
