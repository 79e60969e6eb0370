# The reported bugs of 0.5.0, on the code of 0.6.0

Independent model testers reported bugs of release 0.5.0, each with a script that shows it on real processes. Names such as core-3 are those of their reports.
The names with L and H are bugs that were already known, for which one of them wrote scripts. The scripts are not in this repository.
Another model tester, who wrote none of the fixes, ran all 148 cases on the frozen source, dfdafcda.

| Result | Cases | Meaning |
|---|---|---|
| Fixed | 125 | The unchanged script passes |
| Adapted | 10 | The script's steps or limit no longer fit the product. An adapted copy passes, and shows the bug on 0.5.0 |
| Open | 13 | 11 were known to be open. The two of promises-10 had been fixed, and fail again in some runs |

## Method

Each case ran once at 27f76293 and once at dfdafcda, in its own network namespace, with up to 20 cases at a time. A script ends with *pass*, *bug*, or an *error* if a precondition fails.
The upgrade cases started from release 0.4.0. Other work shared the 32 cores, with a load average of 28 to 81 in the first pass and 60 to 123 in the second, so the durations are no benchmark.

Two passes do not exclude a rare failure. The second case of limits-1 depends on timing, and margin-1 could pass on 0.5.0.
The three margin cases lost 0.0026, 0.0014 and -0.0005 AUC in the first pass, and 0.0034, 0.0005 and 0.0024 in the second, against the margin of 0.009.

The 13 reports on the dashboard have no scripts, and were not checked here. Six other reports have none of their own, because they repeat one:
limits-4 (clients-3), operations-10 (core-4), outside-8 (clients-8), outside-10 (clients-9), record-1 (operations-4) and review-2 (core-3).

## Open cases

Each has an entry in the [known issues](../../docs/reference/known-issues.md), and an expected failure.

| Cases | Expected failures |
|---|---|
| L2, L3, L4, L5 | [Lost versions](../../tests/known_issues/test_lost_versions.py). The test for L4 loses a later entry, not specifically a revocation |
| H4 | [Partial partitions](../../tests/known_issues/test_partial_partitions.py) |
| H5, H11 | [Stopped commits](../../tests/known_issues/test_stopped_commits.py) |
| H6 | [Hostile members](../../tests/known_issues/test_hostile_members.py) |
| H13, H14 | [Replica procedures](../../tests/known_issues/test_replica_procedures.py) |
| operations-14 | [Erasure](../../tests/known_issues/test_erasure.py) |
| promises-10 | [Absent banks](../../tests/known_issues/test_absent_banks.py) |

**promises-10 is the only regression.** It passed at 476015ae, and has failed in 5 of 8 runs since 709f387c. Rules have 5 to 55 conditions on the absent bank's country, against the script's limit of 20 and several hundred on 0.5.0.
A copy that instead fails if the rules raise that country's mean score by 0.1 passes with both triggers, and fails with both on 0.5.0. It is less strict, so the case counts as open.
[The bug's record](../bugs/trees/rules-learn-an-absence.md#rules-test-the-country-again) has the figures.

**L2 ends in one of two ways.** Its error in the second pass was a timeout while it waited for a serving leader. Of six more runs with kept logs, two read the older version first, which is the bug.
Four had that timeout, because the cluster had [stopped for the lost versions](witnesses-of-a-loss.md), within 30 ms of its election. The versions are lost in both cases.

## Adapted cases

| Cases | Why the script no longer fits | The adapted copy |
|---|---|---|
| clients-1 (two), review-9 | A later job may not add an `id_column` without consent | Runs `fedauc allow --column` before that job |
| promises-17 | The same, with a written consent file | Lists the ID column in that file |
| promises-11 | The job has no boosting stage, whose description the script prints | Prints the empty field, and checks the rules as before |
| core-4 | The archive's object 0 is now a list of one number, which the script takes for an entry | Skips object 0 |
| operations-8, learner | One stopped follower no longer fails a change to four replicas | Also removes a running replica, so the change fails. If the copy has rows, `erase` must fail and name it |
| operations-2 (two) | The analyst's evaluation is accepted, but has no new rows. If it fails before `--no-wait` returns, the script takes that exit status for the refusal | Adds new rows, and waits until the trial and the evaluation have succeeded |
| H20 | The script waits 40 s, and a trial now [yields after 30 minutes](../bugs/rounds/trial-delayed-the-daily-job.md) | Waits 1,830 s, with a trial of 100,000 rounds whose members run a tenth of the time. The daily job waited 1,801 s, and on 0.5.0 had not started. It ran once, at 731749ae, which has the frozen source. A wait of 40 s would still fail, by design |

## The tester's own mistakes

- The longer case of core-1 first gave an error, before any fedauc process had started: its SeaweedFS accepted no write. The likely cause is that two such servers had the same ports in different namespaces, and name their Unix sockets by port.
  With separate ports, the case passed twice.
- The first adaptation of operations-8 added a fifth replica that never started. It passed on 0.5.0 too, so it was discarded.
- Four adapted copies first failed on 0.5.0 because that environment lacked scikit-learn. They ran again with it.

## All cases

The verdicts are those of the unchanged scripts, and the seconds those of the second pass.

| Case | What it showed on 0.5.0 | 27f76293 | dfdafcda | Seconds | Result |
|---|---|---|---|---|---|
| core-1 | After an archive outage, the next election stops the cluster | pass | pass | 142 | fixed |
| core-1, 200 s outage | The same | error, pass | pass | 236 | fixed |
| core-2 | A slow archive causes endless elections | pass | pass | 64 | fixed |
| core-3 | A damaged sector of a held-out table blocks its job | pass | pass | 32 | fixed |
| core-4 | An erasure keeps rows of a table that a later job reused | error | error | 21 | adapted |
| core-5 | An oversized queued job stops every leader | pass | pass | 56 | fixed |
| core-6 | A counting round's sum is opened twice | pass | pass | 64 | fixed |
| core-7 | A queued warm start corrupts the replicated state | pass | pass | 38 | fixed |
| core-8 | `reconfigure` stops the cluster if one follower cannot sync | pass | pass | 39 | fixed |
| core-9 | An erasure skips a damaged chunk | pass | pass | 36 | fixed |
| core-10 | A running replica misses a truncated segment | pass | pass | 21 | fixed |
| clients-1, no-id | Equal fraud rows make an evaluation count trained rows, or none | pass | pass | 19 | fixed |
| clients-1, earlier-job | The same | error | error | 18 | adapted |
| clients-1, same-name | The same | error | error | 15 | adapted |
| clients-2, range | A file that training leaves out blocks every evaluation | pass | pass | 16 | fixed |
| clients-2, truncated | The same | pass | pass | 13 | fixed |
| clients-3 | A member's memory in an evaluation grows with its rows | pass | pass | 109 | fixed |
| clients-4, later-job | `id_column` reads a column without consent | pass | pass | 15 | fixed |
| clients-4, withdrawn | The same | pass | pass | 15 | fixed |
| clients-5 | An evaluation counts trained rows with an empty ID | pass | pass | 22 | fixed |
| clients-6 | A member that missed a warm start counts trained rows | pass | pass | 24 | fixed |
| clients-7 | An evaluation samples a large class, and calls the result exact | pass | pass | 35 | fixed |
| clients-8, members | Segments depend on a value's spelling | pass | pass | 16 | fixed |
| clients-8, local | The same | pass | pass | 16 | fixed |
| clients-9 | A member ignores SIGTERM while its store stalls | pass | pass | 34 | fixed |
| clients-10 | A bank that is enrolled again counts trained rows | pass | pass | 26 | fixed |
| clients-11 | `time_column` reads a column without consent | pass | pass | 13 | fixed |
| clients-12 | Two evaluations reveal a segment of one row | pass | pass | 15 | fixed |
| clients-13, replaced | `compare` scores its models on different rows | pass | pass | 21 | fixed |
| clients-13, added | The same | pass | pass | 26 | fixed |
| clients-14 | A failed write of the trained rows is never repeated | pass | pass | 29 | fixed |
| clients-15 | A bank's sample stays on its disk after it leaves a model | pass | pass | 24 | fixed |
| clients-16 | A brief S3 failure during staging leaves a file out of the job | pass | pass | 63 | fixed |
| limits-1 | A model above 4 MiB disconnects members | pass | pass | 37 | fixed |
| limits-1, returning member | The same | pass | pass | 100 | fixed |
| limits-2 | After a short trial, a member loads all its rows | pass | pass | 51 | fixed |
| limits-3 | A job list above 32 MiB cannot be read | pass | pass | 173 | fixed |
| limits-5 | A large member's threshold figures are not exact | pass | pass | 47 | fixed |
| limits-6 | A member's memory grows with its file count | pass | pass | 101 | fixed |
| limits-7 | An idle member's sample ignores the rows' width | pass | pass | 37 | fixed |
| limits-8 | Text IDs exhaust a member's memory | pass | pass | 31 | fixed |
| limits-9 | A member with 2^32 rows sends nothing | pass | pass | 122 | fixed |
| limits-10 | A held-out table within the limits is refused | pass | pass | 52 | fixed |
| limits-11 | Short jobs starve another model's submission | pass | pass | 22 | fixed |
| limits-12 | A long held-out table takes too much memory per cell | pass | pass | 22 | fixed |
| margin-1 | Noise only in the boosting stage exceeds the margin | pass | pass | 481 | fixed |
| margin-2 | Noise only in the counting rounds exceeds the margin | pass | pass | 481 | fixed |
| margin-3 | Noise only in the leaves' sums exceeds the margin | pass | pass | 454 | fixed |
| operations-1 | A revoked operator's request commits during a restore | pass | pass | 34 | fixed |
| operations-2 | An analyst can submit nothing after a revocation | bug | bug | 28 | adapted |
| operations-2, serial | The same | pass | bug | 42 | adapted |
| operations-3 | A worker host receives held-out rows | pass | pass | 28 | fixed |
| operations-4 | After a wrong clock, an erasure skips tables | pass | pass | 41 | fixed |
| operations-5 | An erasure skips the archive after a shortened restore | pass | pass | 68 | fixed |
| operations-6 | A renewal after `reconfigure --cancel` replaces a valid key | pass | pass | 17 | fixed |
| operations-7 | The audit trail omits a trial that yields | pass | pass | 25 | fixed |
| operations-8 | A failed `reconfigure` leaves a copy that is never erased | pass | pass | 71 | fixed |
| operations-8, learner | The same | error | error | 35 | adapted |
| operations-9 | An upgrade stalls with one empty replica | pass | pass | 15 | fixed |
| operations-9, recover | The same | pass | pass | 17 | fixed |
| operations-11 | A renewal certifies a stolen key | pass | pass | 30 | fixed |
| operations-12 | An upgraded job exceeds its rounds | pass | pass | 32 | fixed |
| operations-13 | A manual renewal stops a renewed member | pass | pass | 32 | fixed |
| operations-14 | A backup that an erasure overtakes is damaged | bug | bug | 28 | **open** |
| operations-15 | A restored operator directory takes a renewed key for revoked | pass | pass | 35 | fixed |
| outside-1 | A failed upload to S3 exits with 0 | pass | pass | 33 | fixed |
| outside-2 | A Delta partition loses files | pass | pass | 25 | fixed |
| outside-3 | A forbidden Delta log makes deleted rows count | pass | pass | 26 | fixed |
| outside-4 | An environment variable overrides a URL's endpoint | pass | pass | 30 | fixed |
| outside-5 | A constant ETag keeps stale rows | pass | pass | 30 | fixed |
| outside-6 | `predict` mixes two versions of an object | pass | pass | 30 | fixed |
| outside-7 | A flag's segment omits members that spell it as 1 | pass | pass | 11 | fixed |
| outside-9 | One long text multiplies an ONNX call's memory | pass | pass | 23 | fixed |
| outside-11 | The member's systemd unit has no credentials | pass | pass | 27 | fixed |
| outside-12 | S3 throttling is not retried | pass | pass | 31 | fixed |
| outside-13 | Proxy variables apply only to the Delta log | pass | pass | 31 | fixed |
| outside-14 | One key with `//` fails a whole source | pass | pass | 28 | fixed |
| outside-15 | A Delta partition with a timestamp is not found | pass | pass | 25 | fixed |
| outside-16 | Object Lock prevents an archive | pass | pass | 21 | fixed |
| outside-17 | An empty Delta table is an error | pass | pass | 12 | fixed |
| outside-18 | A Delta key is parsed as a URL | pass | pass | 35 | fixed |
| outside-19 | Status 409 is read as an existing object | pass | pass | 22 | fixed |
| outside-20 | A column's name is parsed as markup | pass | pass | 15 | fixed |
| promises-1 | With few compared rows, a worse model is promoted | pass | pass | 70 | fixed |
| promises-1, shift | The same | pass | pass | 106 | fixed |
| promises-2 | A model that lost an emptied column is promoted | pass | pass | 63 | fixed |
| promises-3 | A table with one wrong day passes rule 3 | pass | pass | 27 | fixed |
| promises-4 | A shift that all members report prevents no promotion | pass | pass | 27 | fixed |
| promises-5 | After `promote`, a warm start reports on trained rows | pass | pass | 36 | fixed |
| promises-5, cancelled | The same | pass | pass | 40 | fixed |
| promises-5, rotated | The same | pass | pass | 34 | fixed |
| promises-6 | Large members miss shared rows | pass | pass | 28 | fixed |
| promises-7 | A warm start reports on its grandparent's rows | pass | pass | 50 | fixed |
| promises-8 | A member without a split key trains on reserved rows | pass | pass | 26 | fixed |
| promises-9 | A queued job runs a module that is not allowed | pass | pass | 38 | fixed |
| promises-10 | Rules learn an absent bank's country | bug | bug | 84 | **open** |
| promises-10, empty-file | The same | bug | pass | 105 | **open** |
| promises-11 | If every column is optional, all get rules | error | error | 36 | adapted |
| promises-12 | A month directory hides lost labels | pass | pass | 19 | fixed |
| promises-13 | `member --check` misses an excess of labels | pass | pass | 30 | fixed |
| promises-14 | An invalid cell outside the sample goes unnoticed | pass | pass | 27 | fixed |
| promises-15 | An invalid simulation deletes the earlier outputs | pass | pass | 31 | fixed |
| promises-16 | `synth` keeps an earlier output | pass | pass | 33 | fixed |
| promises-17 | 32 other findings hide `shared_rows` | error | error | 17 | adapted |
| record-2 | A worker host receives held-out rows | pass | pass | 16 | fixed |
| record-3 | A restore admits a revoked operator | pass | pass | 27 | fixed |
| record-4 | Lowered ceilings are not applied | pass | pass | 15 | fixed |
| record-5 | A trial that yields has no audit time | pass | pass | 23 | fixed |
| record-6 | A member with a new key evaluates trained rows | pass | pass | 18 | fixed |
| record-7 | The archive keeps an erased chunk in a temporary file | pass | pass | 31 | fixed |
| record-8 | A damaged sector hides a chunk from an erasure | pass | pass | 25 | fixed |
| review-1 | An oversized queued job stops every replica | pass | pass | 67 | fixed |
| review-3 | One trial disables the check for trained rows | pass | pass | 14 | fixed |
| review-4 | The difference of two segments reveals a row | pass | pass | 14 | fixed |
| review-5 | An optional amount reveals a row's alerts | pass | pass | 10 | fixed |
| review-6 | An evaluation counts copies towards `min_class_rows` | pass | pass | 12 | fixed |
| review-7 | A member that requires noise declines every evaluation | pass | pass | 13 | fixed |
| review-8 | One unit's ceilings make an evaluation count no legitimate row | pass | pass | 9 | fixed |
| review-9 | A later `id_column` does not restore evaluations | error | error | 12 | adapted |
| review-10 | An old damaged file blocks every evaluation | pass | pass | 12 | fixed |
| review-11 | An evaluation replaces the member's schema | pass | pass | 25 | fixed |
| review-12 | `erase --retention-days` reports success too early | pass | pass | 28 | fixed |
| review-13 | Another model's upload blocks the leader | pass | pass | 74 | fixed |
| usage-1 | A large job learns nothing from optional merchants | pass | pass | 136 | fixed |
| usage-2 | A short window discards the merchants' rates | pass | pass | 131 | fixed |
| usage-3 | `predict --explain` uses a stale bucket | pass | pass | 136 | fixed |
| usage-4 | A new column with late labels loses most alerts | pass | pass | 89 | fixed |
| usage-5 | An honest bank loses its weight | pass | pass | 166 | fixed |
| usage-6 | A member without weight is reported as participating | pass | pass | 297 | fixed |
| usage-7 | Chargebacks on weekdays drop the weekends' rows | pass | pass | 68 | fixed |
| usage-8 | `evaluate` counts a chargeback twice | pass | pass | 68 | fixed |
| usage-9 | The JSON output lacks the promotion's outcome | pass | pass | 24 | fixed |
| usage-10 | A first consent finding is called steady | pass | pass | 32 | fixed |
| L2 | Copies of two replicas' directories lose versions | bug | error | 107 | **open** |
| L3 | Old machines confirm versions after a restore | bug | bug | 24 | **open** |
| L4 | A restore from a copy undoes a revocation | bug | bug | 20 | **open** |
| L5 | Every holder of a committed entry is lost | bug | bug | 26 | **open** |
| L7 | A member loses its records after a failed write | pass | pass | 16 | fixed |
| H4 | No leader, if only an outdated replica reaches a majority | bug | bug | 50 | **open** |
| H5 | No read while the archive is unreachable | bug | bug | 30 | **open** |
| H6 | Silent members without ceilings stop a job | bug | bug | 54 | **open** |
| H9 | A lost first handshake delays a member by 20 s | pass | pass | 20 | fixed |
| H10 | A clock jump or long outage fails the job | pass | pass | 28 | fixed |
| H11 | No leader after one replica is lost and the leader restarts | bug | bug | 47 | **open** |
| H13 | An offline member cannot find moved replicas | bug | bug | 64 | **open** |
| H14 | No archive can be set up with one of three replicas down | bug | bug | 21 | **open** |
| H15 | A restored operator directory lists a stale enrollment | pass | pass | 19 | fixed |
| H20 | A trial delays the daily job without a limit | bug | bug | 61 | adapted |
