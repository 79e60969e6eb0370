# One label model for the checks and the weights

## Problem

Chargebacks arrive 5 to 45 days after their payments. In 0.6.0 that gave four wrong results under defaults:

- The rule against lost labels expected the same fraud rate on every day, so large banks left out their newest eight days.
- It took its expected rate from all days outside one gap. A second gap made that rate 0, and both gaps trained.
- The rule against offset labels measured a day only along the usual fraud's direction, and spared an attack only if the day had 1.5 times
  the usual fraud rate. A young day has a fraction of its labels, so a new scam's day was left out.
- A fraud row of last week counted as much as one of two months ago, although it stands for ten.

## The model

`expected labels = rate * legitimate rows * maturity(age)`. The member picks the most probable of about 1,000 curves: prompt labels, the job's
declared curve, delays, and falls of fraud. Falls are in the grid so that they can win: the member then uses no weights.

It is estimated from one snapshot, so that no fault depends on an earlier job. Three cases cannot be decided from counts alone:

| Counts | Reading | Why |
|---|---|---|
| The newest days are empty, and the next ones full | A stopped feed, unless the job declares the delay or chargeback files still arrive | That is the usual fault, and the empty days should not train either way |
| The newest day has over about a third of the usual rate | A fall of fraud | Prompt banks must stay as they are |
| A late feed stops | A longer delay, unless the job declares the curve | The curve only shifts |

### What failed in the fit

Each figure is the count of failures in 300 random banks of `tests/member/test_label_model.py`.

- **One family for delays and falls.** A fall on an old day lay between two points of the grid, so a delay fitted better: 31 sudden and 23 gradual falls
  got weights. With one step per day as its own family, and curves relative to the oldest day, 0 and 1 did. The price is that a bank with 10 labels
  a day has a mean error above 0.1 in 59 cases, against 28, mostly because it takes a prompt share for a fall.
- **A burst on the youngest labelled days hid the rise,** so 3 banks lost their empty days. An empty newest run now is a fault only if its edge is
  abrupt. About 1 in 300 remains, with a burst right after the edge.
- **Exact counts at the start of the rise** dominated the loss of a large bank: 18 poor curves, against 10 with a floor of 5% of the usual count.
- **The rate that a third of the days reach** made the ordinary days around an attack of 18 days a gap. An independent model tester found that. Days that keep
  over 2% of that rate must now also be under a tenth of the median day.
- **Chargebacks of days before the window** counted for the day of their file, and made weekends look like gaps. If most days get labels from other files, only those count.

### Offset and inverted labels

A day's *contrast* is the difference of its classes' distribution functions in all columns. Offset labels leave none, inverted ones negate it, and a scam has
its own. That one test replaced the two positions along the usual direction.

| Check | 0.6.0 | Now |
|---|---|---|
| A young scam's day is left out, in 8 seeds of the regression test | 6 | 0 |
| An offset day is found, at 32 banks of the month data with 60 to 200 fraud rows a day | 9 | 20 |
| An inverted day is found there | 31 | 31 |
| An offset day is found in `member_faults`, at 150 fraud rows a day | 100% | 95% |

The first limits, a quarter of the usual contrast and twice the usual residual, left out Black Friday at 12% of 60 banks: its legitimate rows resemble fraud.
Five standard errors in place of four changed nothing there, and missed more offset days. With 0.15 and 1.5, no Black Friday was lost, and 88% of the offset days were found, against 92%. The code has 0.15 and 1.4.

## The weights

`python -m benchmarks.quality.month.late_labels` writes the tables. The figures of this section are single runs in one process, with data seed 1. Equal
settings differed by up to .003 AUC. Cells are the next day's AUC.

| Design, on the code of 0.6.0 | 5,000 fraud rows | 53,000 | 213,000 |
|---|---|---|---|
| No weights | .8979 | .8998 | .9045 |
| Pooled LightGBM, weights up to 20 | .8932 | .9110 | .9190 |
| Rows repeated up to 20 times, which breaks the noise bound | .9046 | .9105 | .9172 |
| Old rows dropped once, to a quarter | .8868 | .9061 | .9113 |
| Weights before the clipping, network alone | .8956, against .8949 | .9056, against .9030 | |
| Weighted batches of a quarter, and scaled boosting terms | | .9045 | .9093 |
| **The same with an eighth** | | .9111 | .9163 |
| That, but boosting on a fixed subsample | | | .9124 |

- **Dropping rows** needs no change in training, but costs a small consortium .011. It also makes a late bank look depleted beside a prompt one.
- **Weights before the clipping** gain little, because the hard rows are at the limit already.
- **A member that shrinks its own batch** would have heavier rows than the others in a sum without noise. So the leader must know. Each update requests a
  *weight ratio*, and the leader takes the median by fraud rows, up to `sqrt(fraud rows / 2500)`. Declared counts, ceilings and shares stay as they were.

On the new code, each step by itself:

| Step | 53,000 | 213,000 | 53,000, no drift | `merchant_attacks`; its recall |
|---|---|---|---|---|
| No weights | .8988 | .9035 | .9401 | .9141; .270 |
| Capped weights (e7afe383) | .9064 | .9136 | .9374 | .9126; .261 |
| Weight that the newest days cannot take goes to the next ones, and boosting counts `rows / sqrt(ratio)` (813d4608) | .9094 | .9163 | .9381 | .9148; .284 |
| Weights to the power of 1.4 | .9104 | .9181 | .9374 | .9162; .270 |

The second row treated weighted rows as `rows / ratio` in the rules' significance tests. That is right only for the noise, and it cost the established
patterns .023 recall. The two changes of the third row were not measured apart. The power helps only where the newest week has no labels, so it rises from 1 with the
count of such days. It was chosen after the third row had missed the goal on seeds 701 to 703, by up to .006. Thinning the legitimate rows of days without labels
gained .0002 to .003 AUC in four pairs of runs, and lost .003 in one.

**Without drift or short compromises, weights cost .003 AUC and .016 recall,** as the table's third column shows. That job still matched weighted LightGBM, which had .9358.

## Results

Real processes, default jobs, and data seeds 711 to 715, which tuned nothing. They ran at 65b32b74, whose constant power of 1.4 most banks of this table still get.

| Fraud rows | AUC minus weighted LightGBM's: median, worst | Recall at 1%, likewise | On compromised merchants, likewise | Faults |
|---|---|---|---|---|
| 53,000 | -.0003, -.0011 | +.021, +.012 | -.032, -.059 | 0 |
| 213,000 | +.0001, -.0012 | +.033, +.023 | +.019, -.005 | 0 |

On seeds 701 to 703, release 0.6.0 trailed by .007 to .019 AUC, and had 10 to 13 faults per job. One job with declared delays, on seed 716, was .003 ahead.
One with about 5,000 fraud rows, whose ratio is 1, trailed by .0005.

## Open

- **The held-out table has no weights.** It favours the older days, so a weighted model has a lower AUC on it: .9443 against .9454 on `merchant_attacks`, and .9386 with the power.
  A table of the days 8 to 21 days ago, with final labels, gained .000 to .002 on the next day, and 120 boosting rounds in place of about 40 gained .003.
- **At 53,000 fraud rows, the rules lower the next day's AUC,** by .002 with weights and .006 without, although they raise the table's.
- **A file with many days gets no weights.** That needs its timestamp column, and so a bank's consent and a new cache format.
- **Small banks do not borrow the others' curve.** They need the declaration.
