# Named models, the queue and concurrent jobs

## Problem

Trying 0.4.0 as an operator with two use cases showed three faults. A three-bank job for mule accounts needed the quorum of all card
banks. Promoting it overwrote the card model at a bank that had declined it. A running trial made the daily submission exit with 1.
The cause was one assumption, in the state, the coordinator, the workers and the member: there is one job and one chain of versions.

## Decision

A model is a partition of every state machine. The log, the workers and the certificates stay shared.

| Layer | Shared | Per model |
|---|---|---|
| State | `ClusterState`: certificates, revocations, job IDs | `ModelState`: members, versions, promotion, queue, `JobState` |
| Replica | `Coordinator`, `WorkerDirectory` | `ModelRuntime`, `ModelFeed`, the roles' epoch, one task thread |
| Worker | `Ingest` | `ModelIngest`: subscriptions, receipts, shares |
| Member | Credentials | `Member`, with its own connections and directory |

`ModelState` has the attribute names of the earlier state, so the leader, the drivers and the promotion rules did not change.

## Options

No speeds were measured. The options were compared by what they need in the code.

| Question | Rejected | Chosen |
|---|---|---|
| How a trial avoids delaying another model | One running job, with preemption. A suspended job needs its own state, epoch and subscriptions, which is most of concurrency, and the preemption would later be deleted | Jobs of different models run at once |
| Logs | One per model. Revocations need one order against all jobs, and each log has its own elections and restores | One log |
| The key of routing | The job ID. Receipts, promotions and subscriptions outlive a job, and a model has at most one running job | The model's name. A model's `Environment` stamps it on each message, so no sender can forget it |
| Members' messages | A model field in each, on one connection. Every sender would need a membership check, and a large model would block another's receipts | One connection per model, named by its path. One check at admission isolates a model. It costs connections: a member may now hold 20 per worker, not 2 |
| Member indexes | The cluster's. They reveal the roster's size, and make each array as long as it | The model's own |
| Scheduling of tasks | One thread with priorities. One long task would still delay every model | One thread per model. The kernel shares the cores |
| A queued job's snapshot | Computed at submission. Its plan has the start version and the members, which change meanwhile | `JobQueued` holds the request, and the leader computes `JobStarted` |

## Equal version numbers

| Use of the number | Why two models do not collide |
|---|---|
| Mask and noise nonce | Each epoch has a new helper key and seed, and all models draw epoch IDs from one counter |
| Update ID, receipt | Each `ModelIngest` has its own receipts. The ID also has the job, which is unique |
| Finding a version in the log | The search skips records of other jobs |
| Summary caches | The key is the model and the version |
| A member's files | One directory per model |

## Wrong guesses

- **Job IDs were an order.** Members ordered models by (job ID, version), and workers answered `expired` to any lower job ID. A daily job
  that overtakes a trial breaks both. Renumbering the trial would break its waiting client. So a model's position now has `job_order`,
  the count of its started jobs, and a worker gets the list of the jobs that ended at the newest version.
- **The roster could decide alone who is a member.** `enroll` works offline, and in 0.4.0 a new bank got the promoted model and the columns
  before the next submission published it. Denying that breaks `member --check`. Allowing it shows `default` to a bank that was enrolled only
  for another model. So that bank's certificate says that it lacks `default`, which counts until the log has the name.
- **A trial after the daily job was harmless.** With a queue it starts at once and becomes the newest job, so the alerts on that job never fired.
  `fedauc_retrain_failed` ignores trials.
- **A member's models needed no care in other procedures.** A restore from a copy undid `--leave-model`, and a new key after a revocation
  returned into `default` alone. A forced generation now publishes the roster, and the roster keeps a revoked member's models.

## What remains

Only the client has the raw held-out table, so only it can score the promoted model. A job whose baseline is replaced while it is queued is
therefore not promoted. A waiting client could prepare the job again, but the queue would then depend on a client. The usual
queue, a daily job and trials, has no such case, because trials do not promote.

## Checks

The simulator's workload `models` runs four models with overlapping members and equal version numbers. One of them never has a quorum.
`generation-models` adds changes of replicas and restores from the archive. It detects three deliberate bugs: an outsider's admission, one helper epoch for all models, and a trial before a daily job.

`test_second_job_is_refused_until_the_first_is_cancelled` became `test_running_and_queued_jobs_can_be_cancelled`, because the second job is now queued.
The mutation `no-deduplication` left a retry unanswered, and was detected when that retry was offered to a later round. A worker now offers
only updates of the open round, so the mutation answers the retry `expired` instead.
The regression case of a refused submission whose delayed copy starts a job now meets a queue in place of the refusal. With the queued job
cancelled, the delayed copy created no job.
