# Adapting the shared model at one bank

**Problem.** A bank has columns that the consortium lacks. With 11 device and login columns, the largest bank of
`card_window` had .9508 AUC with its own LightGBM, against .9429 for the shared model, and so no reason to join. The
shared 0.1% threshold also gave 0.08% to 0.27% false positives at single banks.

**Chosen.** LightGBM starts from the shared score, and reads the bins of the shared and the private columns. The days
with the first 80% of the fraud train, and the later ones stop the training and decide whether the trees stay.

## What was tried

Cells are AUC / recall at 1% false positives, on 160,000 new rows of the bank. Each is one run on a tuning seed, and every
row that trained the trees had also trained the shared model. *Large* is `instant_scams`' largest bank, with 29,658 fraud
rows. *Small* is a bank of `bank_pilot`, with 254.

| | Large | Small |
|---|---|---|
| The shared model | .9061 / .373 | .9255 / .358 |
| The bank's own LightGBM | .9011 / .378 | .9089 / .296 |
| The sum of both scores | .9111 / .404 | .9309 / .370 |
| Trees on top, 15 leaves | .9071 / .385 | .9253 / .388 |
| The same, with fraud rates of the shared merchants or payees | .9071 / .382 | .9234 / .383 |
| The same, but without private columns | .9055 / .373 | **.9189 / .336** |
| Trees on the private columns alone | | .9328 / .434 |
| A cost of 20 for a shared column's first split | | .9221 / .383 |
| A cost of 40 | | .9336 / .442 |
| Trained again on all days, shared columns' gains halved | .9078 / .388 | .9222 / .389 |
| The same, on 0.85 times the shared score | .9090 / .391 | .9277 / .391 |

- **Shared columns harm a small bank, and validation does not show it.** The run in bold gained on its later days, and
  variants of it did so by two to three standard errors. That bank's fraud had a median amount of 40, against 20 in its
  new rows, probably because its table had no large burst. Early and late days share such a gap. A minimum gain for each
  split left a loss of .010, and multiplying the shared columns' gains by 0.3 changed little. A one-time cost for each
  shared column (`cegb_penalty_feature_coupled`) removed it: at 40, no bank of `bank_pilot` split on one without
  private columns, while a cost of 20 lost nothing measurable at the largest bank of `card_window`. We took 30.
- **The decision uses the log loss, at one standard error.** The AUC of 60 validation fraud rows is too noisy. With the
  log loss at two standard errors, 3 of 6 banks of `bank_pilot` lost real gains of .03 to .05 recall.
- **The plain sum of two independent models had the best AUC at large banks, and we did not take it.** It needs an own
  model that is tuned on further rows: with our settings, a blend gave .9062 / .377. And no table of trained rows can
  validate it, because it looks worse there than the shared model (.9419 on the trained rows, .9061 on new ones).
- **A discount of the shared score gained .001 AUC** on trained rows, for the same reason. It too looks like a loss in
  the validation, so the command could not tell it from a real one.
- **Training again on all days** gained up to .012 recall under drift, and nothing without. It doubles the time, and the
  thresholds would be those of another model.
- **Wrong guess:** the rules' `fold_bins` would give scores without a row's own label. The stored models had none.

## Result

On five fresh seeds (6601 to 6605), the adapted model's median AUC and recall were at least those of both other models at
all nine banks; docs/benchmarks/results.md has the table. Single runs were worse. At `bank_pilot`'s middle bank, one
was .009 AUC and .064 recall behind the bank's own model. At `instant_scams`' large bank, one lost .001 AUC against
the shared model. A validation of about 100 fraud rows cannot confirm a small gain, so forward chaining over several
blocks of days is the next thing to try. We did not tune on these seeds.

## Thresholds

A fifth of a middle bank's rows is too few for the 0.1% threshold. So with under 100,000 legitimate validation rows,
four more models score the earlier days out of fold. Without trees, all rows count, and the shared thresholds fill in the
rates for which the bank has too few. The out-of-fold models are weaker, and at two banks with about 300 fraud rows their 1%
threshold gave 1.3%.

At `instant_scams`' large bank, the 0.1% threshold gave 0.17% to 0.27% on the test days. We suspected the trained rows.
But thresholds of the shared score from the bank's last trained days (0.17% to 0.31%) and from untrained rows of the
following week (0.14% to 0.32%) were equally far off. So it is drift, which no choice of rows removes.

Thresholds by money are fitted at the bank, because the held-out table has neither its currency nor its amounts. Odds
times amount would rank optimally, and would need no fraud rate. Probability times amount is nearly equal at real fraud
rates, and is a sum of money that users can read, so the model stores its rate. The table's own share was the first
default, and was wrong: a sampled table had 10% fraud, at which the alerts by money caught .448 of the amount at 0.1%
false positives, against .495 for the score alone. The rate is now required.

## Scoring and ONNX

The trees read bins, and not floats. LightGBM compares in float64 and ONNX in float32, so a count halfway between two
trained ones could take different branches. The bins also reuse the rules' compiled code and graph. onnxmltools converts
the trees. Each leaf could instead become a rule of our own ensemble, which would score and explain without LightGBM. We
did not build that, because it would be one more converter to maintain.

`--watch` is a separate process, and no part of the member. So LightGBM's memory and threads cannot delay a round, and
`member.toml` needs no copy of the options.
