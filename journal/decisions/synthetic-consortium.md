# The synthetic consortium and its pooled references

## Problem
The data must be hard enough to separate training methods (pooled AUC 0.90-0.98, logistic regression
at least 0.03 lower), at 12 to 1,000 members, without being shaped to suit this trainer.

## Design
Patterns are constants over latent variables, and the same transforms produce both classes. Member
sizes, offsets and pattern mixes depend on the seed, and the held-out table samples the resulting
mixture, so each (preset, member count, seed) needs its own reference.

In `regional`, investigation units have their own identity values, like every member. That makes 40%
of the fraud nearly separable and raises the AUC by 0.03-0.04. Giving their rows the identity of an
originating bank would be more realistic, but would remove the case that the preset exists to test:
screening that drops one class of a member turns its identity into a label predictor.

## Calibration
Only pooled PyTorch runs were used; no federated result influenced the generator.

| `PATTERN_AMPLITUDE` | mixed-300 | mixed-12 | Logistic regression |
|---|---|---|---|
| 1.0, best of 7 short trials | 0.908 | 0.880 | 0.70, 0.71 |
| 1.2, tuned (chosen) | 0.936 | 0.923 | 0.71, 0.72 |

The first amplitude missed the range at the pilot size, whose 10,000 fraud rows overfit. With 1,000
fraud rows (1 million rows) the reference is 0.881.

## Tuning the references
A coordinate search took 21-45 trials per data set. The results are in [the earlier results](earlier-results.md). On mixed-300, one
seed each, from the best trial (Muon, cross-entropy, 8,000 steps, 0.9381):

| Change | AUC |
|---|---|
| AdamW | 0.9336 |
| Pairwise logistic loss | 0.9343 |
| Twice the weight decay | 0.9326 |
| Half, twice the learning rate | 0.9311, 0.9354 |
| Half, twice the steps | 0.9317, 0.9350 |

- Muon won on every data set. A reference with AdamW alone would have been an easier target.
- Class-balanced cross-entropy beat the pairwise loss on six of eight data sets, against expectation.
- The best trial overstates the reference: five other seeds give a median of 0.9363. That is why the
  recorded figure uses seeds that the search did not.
- Seeds span up to 0.0045 (mixed-1000), more than the 0.002 margin of the quality target. Compare
  medians of several seeds, not single runs.

## Speed
40 million rows take about 60 CPU-seconds, half of it drawing normal variables and a third writing
Parquet. On 8 cores that was 12.6 s on an idle machine (one run) and 15.5-28.5 s beside other work.

## Several days

The `cards` preset reuses the rows of `mixed`, whose files stay byte-identical. Its constants were chosen before any
model was trained on it, and not changed. A merchant is drawn from the row's category, and the numeric
merchant columns stay independent of it: fraud patterns overwrite those columns, so a value that
contradicted the merchant would have revealed the label. The held-out table has late labels like the
members' files, which biases thresholds (alert-scores.md).
