# One interface for every kind of round

**Problem.** `SumRound` collected any vector, but the four kinds of round above it had no common type. Code told them apart by
`is_boosting_broadcast`, `fold_index is None`, `trained_job_id is None`, a screening request's `is_boosting`, and the byte prefix
`counts:`. Evaluations had their own leader and their own announcement record. A `Trainer` passed `Any` between its phases, and a
wrapper of 81 lines forwarded each phase to the current stage. So a new kind was expensive:

| Change | Source files |
|---|---|
| Evaluations, with their commands (98d727b4) | 59 |
| The boosting round (445221a7) | 25 |
| One record before a counting sum (81504442) | 20 |

Three more kinds are planned: profile rounds, validation at the members, and long vectors from a sample of them.

## Design

- **A request names its kind.** Broadcasts and screening requests have the field `kind`, and `ROUND_KINDS` gives the request's
  decoder, the member's role, the screen and the trainer. Kinds with the same role share its cache: `counting` and `rules` use one
  copy of the rows' bins.
- **The sensitivity belongs to the request,** because the member and the leader must derive the same limit from the same bytes. It
  is infinite where no limit exists today: a large network sum, and an evaluation's amounts. Noise that an accountant can use needs
  those two limits first.
- **A trainer holds its open round's values, and returns its successor.** A stage before the network needs no wrapper either.
- **One `JobLeader`** runs every job through a `JobDriver`. An evaluation is a driver and has no `Trainer`, because its step reads
  earlier log records and asks the helper up to four times for withheld parts.
- **One `SumAnnounced`** precedes any sum that may be opened twice. `SumRound` commits it, and the leader requires its members in a
  repetition, for folds and evaluations alike. The two records of format 5 decode as it.
- **`training` now imports `evaluation`,** and no longer the reverse. Validation at the members can then use its counts and bounds.

| Option, all by reasoning | Why not |
|---|---|
| A `Trainer` that is generic in its four phase values | Each caller would still hold them as `Any`, because the stage changes during a job |
| An object per round, with the phases as methods | It needs the trainer's private state, so each stage would have two classes |
| A new trainer from each stage's last snapshot | It scores all reference rows a second time, while the members wait |
| `kind` as a field of `RoundModel` | Attacks, tests and the in-process runner pass only the broadcast's bytes |

## Earlier releases

Members of 0.5.0 and 0.6.0 would have needed a second code path for each change of a broadcast in this release. Instead, every job
requires the one feature `rounds_7`, which they lack. A job that an earlier release left running fails with a reason. This removed:

- The conversions of stored broadcasts and trainer states, and the skipping of a count that 0.5.0 may have opened.
- The second payload format, with which a member announced that it obeys the rotation.
- The refinements of an evaluation that kept shared edges.
- Two rules that shaped *new* specs for 0.5.0: extra inputs for padded codes, and the choice among three Unicode forms. A cold start
  now always uses NFKC, which also fixes [tables with `㈱`](../bugs/data/hidden-value-unicode-forms.md). Stored specs are read as before.

The rules for time zones and ID formats stay. They name 0.5.0, but warm starts need them for the rows that its members trained on.

## Checks

Seeded jobs in process gave the same SHA-256 of all versions' weights, sums, coefficients, pool entries, multipliers and rules as 0.6.0:

| Table | Versions | Conditions |
|---|---|---|
| `bank_pilot` | 79 | |
| `bank_pilot` | 65 | Two slow members, an outage, six rounds without a screener, and a new trainer in each round |
| `card_window`, 100 members | 123 | Rotated terms |
| `cards`, 300,000 fraud rows | 148 | |

Processes of 0.6.0 were stopped with one running and two queued jobs, and all but one member were upgraded. The running job failed
with its reason, and its versions exported. The queued jobs started. The old member declined both, and its model file kept its bytes.

| Fault schedules, seeds 5000 to 5399 | 0.6.0 | Now |
|---|---|---|
| `boosting` | Not run | No violation |
| `evaluations` | 7 violations | 8 violations |

Each of those is an evaluation that ends with a refusal which the workload does not expect. All 8, and 4 of the 7, are repetitions of
a lost sum without one of its members. The other 3 have no fraud row. The workload's rule was left as strict as it was.

## Wrong guesses

- **The size.** The estimate was 750 fewer lines, and the result is about 140 fewer. The interface added 119. The evaluation's leader
  had 499 lines, but most are its rules of disclosure, so one leader saved 68. Nearly all other code that names a release reads
  stored data.
- **The simulator recognized evaluations by a required feature.** Removing that feature made its members send gradients instead of
  counts. It now reads the plan, as a real member does.
