# Check of the short jobs, the label model and a bank's commands

An independent model tester, which wrote none of these changes, tested what changed since 0.6.0. Unless a row says otherwise, it used
three replica processes and ten member processes on one shared machine. The code changed during the check, from 67f7f03c to a654db39.
Most figures are of one run, so they show faults, and do not measure quality.

## Promises under faults

The promises are those of [guarantees.md](../../docs/reference/guarantees.md): durable versions without gaps, updates that count at most
once and only on a committed base, exact sums, ordered model files, true metrics, and evaluations that equal their members' rows.

    python -m benchmarks.faults.independent.campaign RUN_DIR --seed 703 --seconds 400 --gap-seconds 2

| Seed | Commit | Faults | Versions | Jobs that kept their network | Evaluations | Violations |
|---|---|---|---|---|---|---|
| 701 | 67f7f03c | 39 | 600 | 0 | 15 | 0 |
| 702 | cc5c410c | 64 | 711 | 5 | 23 | 0 |
| 703 | a654db39 | 62 | 830 | 5 | 26 | 0 |

The campaign had a gap: its warm starts had fixed `rounds`, so none kept its network. Most now have none. The first such run gave 3,570
violations, all from the checker's assumption that a job starts without an increment. With that corrected, the same record passed.

In the last two runs, a temporary probe also joined a member's increments anew in 5% of its rounds. The scores were within 5e-7 of the member's
incremental ones. It also hashed those ensembles, and that sample had 78 of the 153 exported ones, byte for byte.

## Refused evaluations

The deterministic `evaluations` workload reported 18 of 600 seeds. Twelve reported seeds were traced. None had a wrong result, and each
refusal is a documented known issue:

| Cause | Why the refusal is right |
|---|---|
| A sum was announced and lost, and a member is in only one of it and the next sum | The lost sum may have been opened, and the difference would be that member's rows |
| A member sent a second payload with other counts, so its group lost a class | The rest differed from an earlier sum by one member, or had no fraud row |
| The absent member was one of two holders of a class | The new sum alone would be the other holder's |

The workload now expects exactly these, and counts them. Seeds 1000 to 1299 then had no violation.

## Use

| Case | Result |
|---|---|
| Eight days of `merchant_attacks` with late labels and a holiday. The leader was killed in the counts, all replicas in a rule round, and the largest bank restarted without its model. Also an erasure, a rollback during a job, and a revocation | Each clean day was promoted, and the rollback was kept. The next job started from it, and the one after the revocation cold |
| A day of `cards` under 0.6.0, the upgrade with one old member, and seven more days with a new optional column | The old model's scores were equal. The old member declined, and kept its model, so that day was not promoted. One later day was not promoted, for the optional column's alert rate |
| The largest bank runs for a tenth of the time, or restarts every 14 s | Recall .309 and .299, against .296. A warm start with the slow bank had .291, against .287 |
| One bank exports ten times the others' share of its legitimate rows, undeclared | It was corrected and named |
| Monthly and weekly CSV files, only fraud, quiet weekends, a current burst, chargeback files, stray dates | Every row counted |
| Warm starts with 0 to 4 `boosting_rounds`, and from unfinished versions | No crash. The worse models were reported as worse |
| `predict`, the Python API and ONNX on an adapted model with kept rules, also with infinite and unseen values | Scores within 4e-6, and equal alerts |
| Output paths that name a model or a table; a damaged or missing model under `adapt --watch` | Nothing was replaced. The watch followed the next model, and a rollback |
| The API's names, parameters and result fields, the documented import paths and the metrics of 0.6.0 | None is missing |

## Finds

| Find | State |
|---|---|
| A bank's undeclared sampling rate is 1.7 times the mean. Screening excluded it in each of seven jobs, mostly for `noise`. With clean files, the held-out AUC was .906, against .934 with declared rates | Open, with a test |
| The synthetic anchor was deleted because a job without a large holder is not promoted. From the fourth day, it is. That holder's recall fell from .58 to .40, .30 and .27 in three warm starts, where 0.6.0 kept .61 or more | Open, with the restored test |
| After an attack of 18 days at twelve times the usual fraud, the 24 ordinary days were left out as unlabelled | Fixed |
| One negative amount in a fraud row failed `adapt --amount-column` | Fixed |
| Thresholds by money applied to any other column, which gave 8.6% false positives for 1% | Fixed |
| The changelog had no upgrade step for warm starts | Fixed |
| Cold `card_window` jobs of ten members vary more: .9375 to .9423 AUC and .273 to .315 recall in seven runs, against .9414 to .9422 and .301 to .311 in three of 0.6.0. The two runs with the lowest AUC had a small honest bank excluded | Open. The cause is unknown |

The first find took two wrong guesses. One job of 0.6.0 excluded nobody, so it looked like a regression, from the fraud weights or from the
short network stage. It remained without either, and 0.6.0 ended its network stage with a lowered honest bank in three of four seeds. The
banks' shares of the held-out table then showed the cause: the preset has unequal rates, and nothing declared them.

    fedauc synth DATA_DIR --preset merchant_attacks --members 10 --rows 700000 --seed 5

## Changed tests

| Test | Verdict |
|---|---|
| Frequent rows in one grid cell; a step that halves the recall; rounds without a score | Deleted or weakened, although their requirements remained. The first is restored with a fix, and the third has a successor. The selection now refuses a halved recall, but the step is still accepted, which is a known issue |
| `test_no_declared_row_changes_its_part` | It forgot its rows after a cold start, and could pass vacuously. Restored, with a fix |
| `test_warm_start_keeps_most_of_an_absent_holders_recall` | Deleted, although its bug remained. It is now an expected failure |
| `test_new_epoch_does_not_wait_for_the_uploads_of_the_previous_one` | As strict for the bytes. It requires the version again |
| `test_member_that_misses_the_counting_rounds_keeps_its_merchants` | Accepted. The mean of three seeds has the same limit of .005, and the bug costs .02 |
| An S3 key with `//` | Weaker: it now fails the whole listing, and not one object. That is a known issue with a test |

## Not checked

A restore that discards versions, at a bank that approves its models. A crash inside `approve`. The pages in a browser. A chain of 30
jobs, hostile members, the new S3 client on a server, and more than 20 members.

## Repeated after the last fixes

Another independent model tester ran one campaign at ec8f47d6, with seed 8317: 64 faults, 1,170 versions, 37 jobs and 37 evaluations, without a violation. Eight warm starts kept their network.
One run of `benchmarks.faults.slow_bank` had a recall of .382 with restarts every 20 s, and .381 without.
