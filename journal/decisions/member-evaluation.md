# An evaluation is a job that sums masked counts

## Problem

An operator cannot see how the promoted version does on the members' new rows, and must not get those rows or their scores.

## Options

An evaluation is a trial job with one round. It thereby reuses the queue, failover, consent, roles, audit and `SumRound`, and adds one record and no version.
Options without numbers were rejected without a run.

| Question | Rejected | Chosen |
|---|---|---|
| What is summed | Weighted means of each member's CDF, as for gradients: the rates at the thresholds would be inexact | Integer counts, each with the weight 1 |
| Edges | Uniform: an AUC error of 3.7e-5 with t(3) scores, but outliers take most bins. `asinh` around the median threshold: 1.0e-4 to 1.6e-4 with Cauchy scores | `asinh` around the legitimate median, and the thresholds: below 5e-5 on normal, t(3), Cauchy and tied scores |
| Invalid counts | A limit on the L2 norm: it allows large negative counts | Secret sets of bins, whose counts must be between 0 and the declared rows. No honest group fails |
| Small segments | Two rounds. Members withhold their own small segments, which biases the figures | The helper withholds its share until the leader has seen the totals |
| Repetition | Each row counts once only, which forbids a retry and a second version. Min-hashes of the rows: more disclosure | Refuse a difference of 1 to `min_sum_rows` - 1 rows in the members' declared counts |
| Untrained rows | File times, which a new export changes | Each job's checksums and row hashes in `trained/` |
| Counts above a day's share | Exclude such a member: an honest one can deliver many days at once | A warning in `margin` |

## Measurements

[The docs](../../docs/operators/evaluation.md#error-and-hostile-members) have the hostile members' effect. Its worst case is an AUC change of .92, for one day under ceilings of 45 days, and [has a warning](../bugs/evaluation/false-scores-move-the-auc.md).
Forty seeds of the deterministic simulator had 65 evaluations and 185 elections, and no violation.

An independent model tester found errors of at most 6e-5 under failover, overlapping exports, CSV, Delta and absent members. It found two misses of the goal of 2e-4, both from ties
within a bin: 3.8e-3 with nearly constant columns, and 2.3e-4 with 96 rows. `max_auc_error` now states the bound.

## Nearly equal scores

The AUC must be within 2e-4 for any scores. The tester's miss came from members' scores that were crowded where the held-out scores were not.

| Option | Result |
|---|---|
| Edges at the quantiles of the version's held-out scores | Rejected without a run. They cannot know where a broken feed puts the members' scores |
| More fixed bins | Rejected without a run. An update of 4 MiB holds bins of about 2e-5, and float32 scores differ by 1e-7 |
| Count sketches of the pairs within a bin | Rejected without a run. The error is random and heavy-tailed, and the screener could not validate the counts |
| **The members count again under finer bins** | Chosen. A refinement is a new epoch of the same round, whose key carries the new edges. So it needs no record and no new message, and only the last pass's updates are accepted |

Edges are spaced by the rank of a float32 value, so a bin of one value is an exact tie, and adds nothing to the bound. The first layout has twice the bins, so that ordinary scores need one pass.
The scores below are those of `tests/evaluation/test_refinement.py`: 1 to 3,000 clusters of widths from 0 to 0.1, with the fraud rows at the top of each.

| Added edges per refinement; segments | Seeds | Errors over 2e-4: first pass | Last pass | Largest last error |
|---|---|---|---|---|
| 8,192; none | 100 to 599 | 415 of 500 | 3 | 2.3e-4 |
| **32,768**; none | 100 to 599 | 415 of 500 | 0 | 1.95e-4 |
| The same, on unused seeds | 1000 to 1999 | 817 of 1,000 | 0 | 1.93e-4 |
| 10,087; 8 | 1000 to 1299 | 233 of 300 | 0 | 1.6e-4 |
| 2,006; 32 | 1000 to 1299 | 233 of 300 | 21 | 2.7e-3 |

Every segment had the same bins, and an update is limited to 4 MiB. So the last row missed, [until edges were dropped](../bugs/evaluation/many-segments-miss-the-accuracy.md).

## A limit for one day

A member could be limited to five times the median share of its ceilings, which is the warning's limit. With a `card_window` network of 12 rounds, seeds 2101 to 2105:

| Hostile members of one day declare | AUC change: median (worst) |
|---|---|
| Their ceilings | .83 (.91) |
| Just under that limit | .34 (.69) |
| Their true row counts, which no limit can lower | .089 (.28) |

The limit is not enforced. A change of .34 makes a result as useless as one of .83. And the limit would cut an honest bank that delivers a week at once, or that is under a fraud attack,
so the AUC would no longer be that of the pooled rows.

## Trained rows

Release 0.5.0 told a rewritten file from chance matches by the share of copies, [which failed in five ways](../bugs/member/evaluation-guesses-trained-rows.md).

| Option | Result |
|---|---|
| One share per class and kind of hash | Rejected without a run. It remains a guess, which a partly rewritten file defeats |
| Compare only with files that have disappeared | Rejected without a run. A second export beside the first would count |
| Hash the encoded inputs, and store the spec | 0.09 s for 327,680 rows of `card_window`, but an evaluation would encode each row once per ancestor |
| Hash cells as the split rules do | 1.5 s for those rows, mostly to parse text as numbers |
| **Hash numbers by their bits and text by its key; leave out every match** | Chosen. The hashes of all ancestors with the same columns merge into one array |

If chance matches are frequent, [the member declines](../bugs/member/chance-matches-bias-evaluation.md). The share of copies thus decides only whether it takes part, and never makes a row count.
Only ancestors' rows are left out, because one trial on coarse columns would otherwise match every row. A note cannot cover a large member's unsampled rows without growing with them. Those rows did not train.
Only the newest ancestor's note is required. Requiring all would stop a member with a new directory for as long as jobs start warm.

## Differences

| Option | Result |
|---|---|
| Noise of 2 rows on each bin | Rejected: an AUC error of 0.005 with 30,000 fraud rows |
| Each row enters one evaluation | Rejected without a run. It forbids `--by` after a plain evaluation |
| Sums: disjoint sets of atoms that span the new sum | Chosen. It isolated no member and under 32 rows in none of 1,500 random sequences |
| Fail an evaluation in which only one member has rows | Built and removed, because a bank that is first with its new day could not be evaluated. [A second attempt](../bugs/evaluation/one-member-alone.md) was removed for the same reason |
| Segments: compare three remainders with each earlier evaluation | 7 of 150 random sequences isolated under 32 rows. So did 5 of 60 under the like rule for amounts |
| **Segments and amounts: compare all unions of parts** | Chosen. 3 of 2,000 sequences of segments still did, and none of 600 of amounts |

The sequences are those of `tests/evaluation/test_disclosure.py`, from seed 1000 for the chosen rules. They have one segment with 32 rows on each day. Without that, the first rule failed in about one of ten,
partly because a segment nearly equalled a day. No rule on counts can see that without withholding most segments.

## Three hundred members

`card_window` ran on three replica processes, with its 300 members in three more. A job of 10 rounds trained on 29 days, and the evaluations had the last day. Each row is one run on a busy machine.

| The members' files; options | Seconds | Rows: fraud; legitimate | Largest AUC error against scikit-learn |
|---|---|---|---|
| One new file each | 9 | 33,359; 166,677 | 7e-7 |
| The same; 8 segments | 8 | The same | 7e-6 |
| The same; 32 segments | 7 | Not printed | 2e-5 |
| A third rewrote their only file; 8 segments | 14 | 33,359; 396,335 | 5e-6 |

In the other rows than the third, every member's row counts and every threshold's rates were compared too, and were exact. In the last, the untrained rows include the old rows that a member had not sampled, which the check took from its note.
They changed the AUC by 0.003 against the new day alone, and raised the warning about ceilings. A note of all IDs would take 1.4 GB at the largest bank, so the manual advises a new file per day.

## Limits

- The rules on row counts miss exchanged rows, groupings that nearly coincide, and some combinations of three row sets. [Sketches](../bugs/evaluation/equal-counts-hide-differences.md) find most of those.
- Hostile members' scores and amounts have no bound. Weights by enrolled shares cut a simulated median shift from .21 to .05, but the figures would no longer be those of the pooled rows.
