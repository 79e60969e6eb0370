# Code review

## Release 0.3.0, second review

A model that wrote none of the code read all of `src/fedauc` at ea3aaf0 (39,000 lines), except import lines and the
dashboard's HTML and CSS. It then read each later change to the source, tests and benchmarks up to d0be4ac, as a diff.
Of the older tests it read about a dozen files. The rest of `tests/`, `testing/` and `benchmarks/` was only searched:
for repeated lines, vocabulary, and tests without an assertion. Nobody else reviewed its own changes.

### Bugs

Each fix has a test, except the last.

| Bug | Cause | Fix |
|---|---|---|
| One member could end every epoch, so that the job stalled | Its headers for the leader and the helper could declare different batch sizes. One key in 256 then passed the range check, and the helper's worker lacked a histogram | The leader compares both holders' term kinds |
| One round's data reports made a log entry of 40 MB, which failed the job. A job's report could exceed its message limit | Each member's report was bounded, but not their total | Entries are split at 4 MiB. The report keeps the most severe findings within 16 MiB |
| An oversized `hidden_sizes` allocated 932 MiB at each member before it was refused | The limit was checked after the allocation | It is checked first: 34 MiB |
| A job could lose its ancestors' sketches (found by reading) | The selection was wrong if a job had more sketches than its parent | They are kept |
| After three outages of small banks, a job without the largest holder was promoted | One count of held-out tables served all absent members | Much smaller members do not count for a holder |
| A better warm start met the rule on falling AUCs if only a slow member held a new pattern | The members' AUC of the first round lacked that member, and the last round's had it (.980 and .950) | Both rounds count the same members |
| A job of one round failed with a false reason under generous row ceilings | The message predated the rule that leaves a sum with too little noise closed | It names that cause |

Afterwards, 1,200 random sequences of contradictory messages to the leader and the helper found nothing else
(`tests/rounds/worker/test_state_machine.py` runs a few).

### Tests that changed with the training

| Change | Check | Result |
|---|---|---|
| The screening tests run without sum noise | The old fixture on the new code | **Only easier.** 4 of 17 tests fail with the noise. With 6,000 fraud rows and default batches, shared noise costs .0058 to .0113 AUC on four seeds, so the goal of 0.005 is missed there. Four other attacks are now also tested with the noise, against the published margin |
| The warm start on reversed labels has 6,000 held-out fraud rows, not 300 | Three mutations of the selection, on three seeds | Easier: the old form loses up to .0034 against a limit of .002, and the new one missed a tripled tolerance. `tests/training/leader/test_validation.py` has a case for that now |
| A rejected step in one of five jobs, not in one given job | 20 seeds: 15 jobs rejected a step before the change, and 12 after | Easier. It now requires four rejections in ten jobs |
| The slow member's AUC loss is a mean of five seeds | 15 seeds: .0029 before and .0033 after; .024 without the member | The same limit on the mean. Single jobs exceed it on both commits |

### Structure

- `Timeouts` holds the 14 durations that modules share, and asserts their inequalities. 69 lines still define
  a constant in seconds, from 84. Most have no meaning outside their module.
- Five class names had a second meaning, and were changed. Row sampling and the control port's limits were written twice.
  The unmasked payload's codec served only attacks, and moved there. Two jobs' weights stayed equal, bit for bit.
- `rounds/worker/state_machine.py` and `training/holdout/parts.py` are split, and the repeated exports are gone.
- The review removed one numeric constant of the training. Each other candidate changed a result, or only regrouped values.

### Left as it is

| Finding | Why |
|---|---|
| `CreditFlow` keeps a connection's unacknowledged samples without a bound | A member that never acknowledges adds about 100 bytes per sampled slice, until it disconnects. Found by reading |
| 5% of 20,000 members could send enough scores to exceed a log entry's limit | By calculation. 10,000 members stay within it |
| Eight unfinished handshakes select the long election timeout, and need no certificate | Only a failover is slower |
| A cold start's first weights depend only on the operator's step rows, without sum noise | It takes 1,200 fraud rows per step. No fit to them was tried |
| Rows read after a job's announcement ignore an edit of the consent before its start | At most 300 s |
| `enroll` does not sync its key files, and a member treats a data history of a newer format as damaged | The command can be repeated, and there is no downgrade |
| `split_holdout`, `encode_holdout`, `Model.compute_gradient` and the `withheld_columns` of `load_member_rows` have no caller in the package | They are short, and tests or benchmarks use them |
| Several classes are named `Request`, `Reply`, `Comparison`, `Message`, `Notice` or `AnnounceJob` | Each belongs to another protocol or package |

## Release 0.3.0, first review

A model that wrote none of the code upgraded a running deployment, used it as an operator would, and read
about a third of the changed source at 695b7b8: promotion, the split, members' checks and cache, masking, worker hosts,
credit, round timing and the learner. Screening, link rates, the working set, ONNX, the dashboard and `testing/`
were only searched, for names without a second use, repeated lines and vocabulary.

### The upgrade and the replay

Three replicas and six members ran aceec95, were stopped during their second job, and were upgraded by the changelog
alone. The old model's scores stayed equal byte for byte. The old manual's Python blocks, scenario, explicit spec,
four attack hooks and both examples ran unchanged, on smaller data or for fewer rounds.

| Tried on the upgraded cluster | Result |
|---|---|
| Held-out labels inverted; `amount` times 100 or 7.45; two columns swapped; 200 rows; three columns dropped | Refused, or not promoted |
| Another label with consent, cold and warm; a trial; `promote` of the promoted version during a job | Not promoted. The next daily job ran |
| The holder of 39% of the fraud rows is absent, also against a promoted job of 0.2.0 | Not promoted |
| A rollback while a member cannot write; a zeroed, deleted or replaced model file; a restored backup that reuses a version number | Each member ended with the promoted weights |
| A dangling link, unrelated files with people's names, a partition in cents, the label `F` | Reported and left out. No name was in the log |
| Names in 15% of a descriptor column | In no file of the deployment, nor in ONNX |
| Three worker hosts added to the running cluster; two killed during a job, one revoked | The job finished with all members |

The wheel, a git URL and the lowest dependency versions each ran the demo. With the lowest versions, only `tests/data` was run.

### Bugs

| Bug | Cause | Fix |
|---|---|---|
| After the upgrade, a partition with a negated column or -999 was used | A migrated baseline has no quantiles, so no partition differed from it, and the shift counted as steady until it left the history | Such a baseline does not count for distributions. The test fails without that |
| `evaluate` gave a 0.2.0 model 0.9362 on its own held-out table, against 0.9149 on the report rows | Without sketches, only `compare` left out reference rows | Both do. The cost: half of a bank's own rows are left out too, and a bank that lacks a constant held-out column needs `--all-rows` |
| A request ID that finished under 0.2.0 was refused, with no upgrade step | The defaults changed | The changelog has the step |

### Repeated warm starts lose AUC under the tail loss

A second job on unchanged files was significantly worse than the first, and was promoted. The table has the promoted
model after a cold start and after four further warm starts, measured on another day's 202,000 rows; one row per run, with one data seed.
Both data sets are of the `cards` preset, with six members, 4,800 fraud rows, and a held-out table of 2,000 fraud and 30,000
legitimate rows. The first has `--fraud-rate 0.03`. The second has 0.001, and its members' rows come from other days' held-out tables.

| Data | Code and objective | AUC: cold | After four | Recall at 0.1%: cold | After four |
|---|---|---|---|---|---|
| 0.03 | aceec95 | .9191 | .9139 | .035 | .040 |
| | | .9178 | .9170 | .038 | .046 |
| | f796012, `pairwise-tail` | .9102 | .9019 | .047 | .045 |
| | | .9095 | .9040 | .042 | .046 |
| | f796012, `pairwise` | .9165 | .9162 | .045 | .044 |
| 0.001 | aceec95 | .9760 | .9769 | .332 | .329 |
| | f796012, `pairwise-tail` | .9744 | .9722 | .348 | .349 |
| | f796012, `pairwise` | .9753 | .9759 | .324 | .333 |

So the tail loss gains its recall once, and costs AUC in each job. A loss of .0005 per job passes the promotion's comparison.

Wrong guess: selection, which now accepts a version .002 below the peak. With a limit of one standard error against the
parent, one chain stayed level, but another still fell from .9133 to .9066 on the report rows.

### Structure

The aggregator roles, `UpdateCodec`, `RoundPlanner`, `Learner`, `Hyperparameters`, `WorkerDirectory` and `Timeouts` exist. The
unmasked copy of the roles and the exception for loopback members are gone. Of 11 new pairs of repeated lines, those in the
package are signatures, argument lists and field lists.

### Left as it is

| Finding | Why |
|---|---|
| `Coordinator` has 20 attributes, from 26. But `algorithms/`, `training/` and `screening/` have 144 lines that define one numeric constant, from 134, and the package has 81 such constants in seconds, from 58 | They belong to new mechanisms. `Timeouts` covers only the round |
| Two classes each are named `Update`, `AnnounceJob`, `Comparison`, `Finding` and `Window`, without the checker's and the archived records | The first is released under both paths; the others are in different packages |
| `rounds/worker/state_machine.py` (434 lines) serves subscriptions and forwards the helper's messages. `training/holdout/parts.py` splits, encodes and scores | A split would have come after the final measurements |
| `protocol/member_messages.py` exports seven moved names again, for nine importers | The same |
| `select_probe_rows` serves only tests | Two lines |
| A model of 0.2.0 gives `predict` no warning for a negated column or -999 | It has no quantiles. The next job's model does |
| A held-out table with three copies of every row passes `job check`, although the manual says "most rows are copies" | The limit is a factor of four |
| Labels offset by a row gave no finding in a file where 36 of 121 fraud rows followed another | Those rows keep part of the signal. Shuffled labels were a fault |

## Release 0.2.0

A model that wrote none of the code read `src/` and `testing/`, except the synthetic generator, the
dashboard's scripts and the bodies of the attacks. It also searched for names without a second use and for
repeated lines, and reread the warnings in the manual.

### Bugs

Each fix has a test, and each bug was reproduced on the code before it.

| Bug | Cause | Fix |
|---|---|---|
| A job finished with its initial weights. Four members with 10 fraud rows each, one of them offline: 19 rounds, AUC 0.47 against 0.96 with all four. A first job is always promoted | The check for `min_sum_rows` counts absent members, who may still come. Until they do, no sum is opened, and the constant validation AUC is a plateau | A job fails if its last round and most of its rounds took no step |
| Customers' names, e-mail and street addresses could reach every member | Text is a category if its 384 most frequent values cover half of the rows, as in a sample of a few hundred cards. Lookup weights raised the listed values from 128 to 8,192, each with a fraud signal | Text columns with such names are identifiers. No benchmark table has one |
| A decline could name a member's directory | An `OSError` outside the table reader kept its whole path | Only the file name is sent |

Three other rules for the first bug were rejected by reasoning. Failing at the first empty round breaks a job
whose slow members hold the missing rows; such a job reaches 0.963 in its waiting rounds. Not counting empty
rounds as a plateau delays those waiting rounds to round 196. Failing only without any step still passes a job
whose member left after one round.

Wrong guess: the test of that slow member first used a 16-16 ReLU network, and got 0.52. The slow member was
not the main cause: that network gets 0.61 from these 40 fraud rows without one. The default network gets 0.91
in both cases.

The rule also broke the `double-sum` mutation test, in which every sum fails its checksum. The simulator let a
task's `TrainingError` escape, whereas a replica's executor stores it in the future. The simulator now does too,
and a failed job is still a violation.

### Structure

The weights and broadcasts of a 22-round job with a slow and an absent member were equal, bit for bit, before
and after these changes.

- **Left over from replaced mechanisms:** the pool's conversion of late updates' scores, which had become the
  identity; four "removed" job keys that still exist; and three comments. Nothing remained of SOAP, pacing or
  the old screens.
- **Without a use:** `Participation.compute_absent_share`, `RangeCheck.has_pending_updates`, and
  `protocol/model_format_1.py`, whose two functions were one library call each.
- **Written twice:** the estimate of an absent member's weight (quorum and trainer), the ranks behind an AUC
  (validation and promotion), the atomic write (checkpoint), and the cache of job reports (operator API and
  dashboard). The search for repeated lines found none of these. Of its 34 pairs, those in the package are
  signatures, field lists and runs of assignments.

### Left as it is

| Finding | Why |
|---|---|
| A model is promoted without a comparison if the promoted one cannot score the table | That model cannot score the new data either. A warm start refuses a missing column before it trains |
| A changed column set changes the row hashes, so reused held-out rows move between parts, and a warm start has trained on half of its report rows | A hash of fewer columns would not separate the rows. New daily rows or `split_column` avoid it |
| Customers in a column with an unrecognized name can still become categories | Values alone do not tell a customer from a product |
| ONNX knows fewer spellings of a lookup value than `predict` | [high-cardinality.md](high-cardinality.md) |
| `predict` skips empty CSV rows, with a warning, and scores a total row | CSV readers disagree on whether an empty line is a row, and a table without labels does not show a total |
| Yesterday's file counts in a job's first round | Whether the others have new files is known only after it |
| A member cannot see that a helper's certificate is revoked | Members hold no revocation list, and the leader would be their source |
| `late_update_count` is 0 in every new version | It is a released field, and the versions of 0.1.0 have a value |
| `UpdatesAccepted`, the deletion of `.attachment` files, and withholding under `min_class_rows` | The first two read 0.1.0's logs. The last is a member's choice, and no longer the default |
| `rounds/replica/coordinator.py` has 447 lines, and both applies the log and informs the workers | Both depend on the order of the same state changes, and a split needs the full fault simulation again |
| `Model.compute_gradient` serves only tests and benchmarks | Two lines, with six calls |
| Two `MAX_LISTED_MEMBERS`, the control port's limits in both the client and the replica, and the class names in three modules | One line each, in different layers |

## Release 0.1.0

One pass over the source, tests, benchmarks, experiments and examples by a model that wrote none of
them, with `vulture` for dead code and a search for repeated lines. Numerical behaviour and formats
did not change.

### Bugs

Each fix except the last has a test that failed before it. The rollback bug showed as one failure of the
all-faults test on a loaded machine, where a partition lasted until the backup.

| Bug | Cause | Fix |
|---|---|---|
| Between jobs, a worker kept the connection of every member that restarted | A link that received a model stayed in `_working_links` until the next model, and none comes between jobs | `remove_link` discards it |
| `Cluster.get_version_summary` returned the job's first version when asked for an earlier one, and raised `IndexError` for a later one | It took the first entry of a page without checking it | It raises `JobError` |
| A second `Cluster.close` raised `RuntimeError` | The event loop was already closed | It returns |
| An unreadable checkpoint stopped the replica, although the file is only a cache | Only a missing or corrupt file was handled | The replica replays the log |
| Each job with an adapted gradient attack leaked the coalition's sample of honest rows | A `WeakKeyDictionary` value referred to its own key, through the round view | The value holds a weak reference |
| A simulated `rollback` could delete a replica's configuration and credentials, which failed the run | The backup skips faulty replicas, so one could have no copy, and was restored from an empty directory | Every replica is also backed up at version 0 |
| `attack_grid` looped forever if no 5% of the members held at most a tenth of each class | Unbounded redrawing | It raises after 100,000 draws |

### The replaced case in the per-layer test

Commit 9423db2 replaced `sign_flip@5` by `fixed_direction@0.7` as the attack that must be clipped with
the reason `gradient_norm`, and did not say why. The old case fails because 9cb0ae3 multiplies the
`row_work` multiplier by the `gradient_norm` multiplier. A finding names the layer with the lowest
multiplier, so an update that triggers both is now always reported as `row_work`. Without that product,
the three members get 2, 1 and 3 `gradient_norm` findings, so the old case passed narrowly.

| Attack, 22 attacked versions | Norm ratio (the limit is 2.5) | `gradient_norm` findings of the three members | `row_work` findings |
|---|---|---|---|
| `sign_flip@5` | 3.2-6.9 | 1, 0, 1 | 21, 22, 21 |
| `fixed_direction@0.7` | 2.6-4.3 | 22, 22, 22 | 0, 0, 0 |

Only the label changed: the sign flip is still clipped in every version. The new case is closer to the
limit and triggers one layer, so it is at least as strict about that layer. It did drop the only check
that a moderate sign flip is clipped, so `test_scaled_sign_flip_is_clipped_in_every_version` restores
that. The same commit let the margin test exclude two honest updates; it requires none again.

### Structure

- Removed without a caller: `PeerStatus`, both `get_peer_statuses`, and `compute_max_payload_bytes`.
- Merged: `Verdict` into `Finding`, five `wait_until` loops in the tests, and two computations of a
  simulated member's row ceilings.
- Split off: `rounds/messages/environment.py` and `simulation/members/load_balancing.py`.
- Methods that were named by one word now have a verb and a noun. Earlier journal entries keep the old
  names: `decide` is `compute_coefficients` in the trainer and `screen_updates` in the screen, `step` is
  `apply_step`, and `decode` and `summarize` are `decode_update` and `summarize_updates`.

### Left as it is

| Finding | Why |
|---|---|
| One-word lifecycle verbs (`run`, `start`, `stop`, `close`, `send`, `kill`, `pause`, `resume`), fault actions (`wipe`, `isolate`, `heal`), the POSIX names of `FileSystem`, and `Cluster.revoke` | The receiver is the noun, and the last is public API |
| The history checker repeats the record types and the class-weight rule | It must share no code with the system |
| `split_matrices` and the whitening's `_split_values` | The first is on the member's hot path and handles one axis only |
| Two limits named `MAX_PARAMETER_COUNT`: 2,000,000 for any model, 262,144 for a job | The second follows from the update size. The leader builds the initial snapshot before it checks that limit |
| `transport/endpoints.py` imports `python_socks`, which is installed only as a dependency of picows | It needs the exception type that picows lets through |
| Four benchmarks and one test each find the first round from which the AUC stays at a target | Each is a few lines, on a different record type |
| Three tests bound an elapsed time | All bounds are lower bounds, so load cannot fail them |
| `unit_suppression` raises `IndexError` on a model without a hidden layer | The attack has no meaning there |
| The prototypes in `experiments/` have terse names and no annotations | They are the record of what was measured |
