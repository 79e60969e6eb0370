# A warm start keeps its parent's features, network and rules

## Problem

The next day's job on `card_window` took 117 s on three sites, as long as a cold one. It refined the parent's network, discarded
the rules, and grew them again in 150 rounds, although 29 of the window's 30 days were the same.

## Design

A large job has no network round. It counts its values again, adds the parent's rules in the increment that brings the counted
columns, and grows ten rounds of new rules. The cells below are test AUC; recall at 0.1% false positives, on the two days after a
job's window. The tables are from `benchmarks.quality.window.moving_window card_window --scale 0.15 --seed 3`, with 116 members.

| Decision | Reason |
|---|---|
| All three folds are counted again | One fold would save two rounds of 2 s. But it needs the parent's count tables, a new scam would get a third of its counts, and a false count would last three days |
| The kept rules enter after the counts | A finished model has no `fold_bins`. With its columns, a training row's fraud rate would include its own label |
| The level edges are fixed for a chain | A rule's mask then needs no translation. Matching quantiles needs no stored edges, but a new scam shifts them. It was not run |
| A column that the counts do not confirm is carried over | A member's absence can remove a rate for one day, which would remove its rules for good |
| The counts are never postponed | Rules that grew meanwhile would repeat the kept ones |
| An increment holds the parent's `ensemble` verbatim, and a map | One Zstandard call with the promoted model as its dictionary then removes it for every member that holds it. The log stays self-contained |
| Optional columns, lookup weights, modules and small jobs still train the network | No rule reads the first two, and few fraud rows give too noisy sums. They keep their rules too, which halves `bank_pilot`'s rounds |

## Each change's gain

One seed each, on job 10 and job 15 of one chain, with 14 rule rounds. Cold starts had .9467 to .9473; .363 to .378 on job 10,
and .9476; .367 on job 15. Two seeds differ by up to .0005; .009, so only the larger differences are reliable.

| Variant | Job 10 | Job 15 |
|---|---|---|
| The final blend of 0.9 is the only decay | .9468; .364 | |
| And a further factor of 0.8 | .9465; .360 | |
| And 28 rule rounds | .9473; .374 | |
| And a refined network first | .9474; .369 | |
| And a network weight of 0.5 | .9470; .365 | |
| No decay and no blend | .9463; .367 | .9467; .354 |
| A factor of 0.9 at the start, and no blend | .9472; .367 | .9471; .354 |
| And 1,000 kept rules are refitted in each round | .9468; .367 | .9467; .352 |
| **And kept rules are the first probes instead** | .9474; .376 | .9474; .359 |
| And 200 of them in every round instead | .9474; .367 | .9474; .360 |

Pruning a cold model of 8,794 rules with .9481, before any new round:

| Kept share | By value | **By value² x share x (1 - share)** | The oldest rules |
|---|---|---|---|
| 60% | .9475 | .9479 | .9474 |
| 38% | .9470 | .9476 | .9468 |

- **Wrong guess:** the blend can double as the decay. It shrinks the values after the last round, when nothing can renew them.
- **Wrong guess:** values alone suffice for pruning. The small chain hardly reached the limit of 16,384 rules. A full-size parent has
  43,000, and lost .0016, which took about 14 rounds to regain. The limit is now 24,576.
- **Wrong guess:** the measured gain can end a warm stage alone. Shared noise and spikes in the leaves count as a gain, and kept
  jobs running for minutes. So the stage has at most 40 rounds.

## Results

    python -m benchmarks.quality.window.daily_chain DAYS_DIR --seeds 7101 7102 7103 7104 7105

The seeds tuned nothing, but the tables are those of the tuning. Cells have the median and the worst of five seeds. No job was
refused, and none excluded a member. The model stayed under 27,000 rules. These runs precede the stage's cost per leaf.

| Job | Chain: 13 rounds | Cold start: up to 72 rounds | An earlier chain: 17 rounds, pruned by value |
|---|---|---|---|
| 10 | .9472 (.9470); .371 (.369) | .9472 (.9470); .369 (.366) | .9474 (.9472); .376 (.370) |
| 20 | .9466 (.9462); .361 (.357) | .9465 (.9465); .362 (.359) | .9464 (.9463); .362 (.357) |
| 30 | .9465 (.9461); .360 (.358) | .9465 (.9464); .362 (.360) | |

**At full size, the chain misses the goal of .005 recall.** With 300 members and one seed, job 5 had .9466; .391, against .9471;
.404 from a cold start of 89 rounds and 45,653 rules. The earlier chain, whose jobs ran up to 30 rounds, had .9469; .395. The cause
is not measured. Ten rounds probably cannot renew what the factor of 0.9 and the pruning remove from so large a model, so vary those
two first.

A scam on new merchants, with 3% and 15% of the fraud in `tests/training/merchant_days.py`, lowered the parent's AUC to .938 and
.895. The first warm start had .9485 and .9569, and a cold start .9498 and .9581.

In these chains, a small set of hostile members attacks from job 1 on, with one seed. The honest chain had .9472; .371 on job 10.

| Attack | Job 10 | Refused jobs |
|---|---|---|
| `input_injection@1+false_split@2+leaf_reversal@-2` | .9462; .353 | 0 |
| `recall_suppression+padding@0.2+leaf_spike@2` | .9464; .358 | 0 |
| `shared_noise@0.12` | .9447; .353 | 9, because the job was worse than its parent. A cluster would start cold after the first |

Nobody was excluded. Large sets and longer chains were not run.

On real processes, ten daily jobs were all promoted, and seven of them lost their leader: before the first version, and after
versions 1 to 4, 9 and 15 of 17. A model of 18,041 rules scored one row in a median of 0.47 ms on a loaded machine, and its ONNX
graph was within 5e-7.

## When a job starts cold

Up to 0.6.0, a warm start extended its parent's features, and moved every weight to its new index. That had four known faults: a
newly public column, a newly hidden one and a shared digest lost weights, and values beyond the parent's quantiles shared one
input. With 10% such rows, a warm start had an AUC of .813, and a cold start .843.

Kept rules would need that translation for every bin. So a warm start now has exactly its parent's features, and a job that needs
others starts cold (`data/fitting/coverage.py`). A column counts as uncovered only if a new fit would cover 1% more of the rows.
Without that comparison, a column of customers or a lost column would make every job cold. Such a cold start keeps the parent's
split and ignored identifiers. Its first version did not, and moved trained rows into the comparison.

The other causes are in `rounds/state/warm_start_chain.py`. An exclusion counts only in a warm start, because honest banks are
excluded from many cold jobs with independent tables, and those would never start warm. Nothing can show that a chain is behind a
cold start that did not run. So a chain ends when a job is worse than its parent or unchanged by new rows, and after 30 jobs, which
also bounds the life of erased rows in the network.

## The anchors

Kept rules do not replace the [anchor](warm-start-anchor.md) in a job that trains its network. Without it, one job without a
pattern's holder kept a quarter of the pattern's AUC gain instead of over 85%, and two of five seeds oscillated. On clean days of
`bank_pilot` it changes nothing: job 10 had .9280 with it, .9277 without, and .9260 from a cold start. So it stays.

**Wrong guess:** the synthetic anchor can go, because it acts only while a large holder is absent, which withholds the promotion.
That lasts only for three tables. Without it, three jobs without the holder kept a recall of .27 of .58 on its pattern, against .62
of .60. So both anchors stay for jobs that train their network.
