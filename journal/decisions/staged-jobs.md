# Staged jobs

**Problem.** Most of the time before a job's first version does not depend on the moment of the submission: reading, fitting and uploading the
held-out table, the initial steps, and the members' reading. The research prototype paused a submission before its last request. A product needs two
commands, a recheck of everything that the preparation used, and no effect on other jobs.

## Where the prepared request lives

| Option | For | Against |
|---|---|---|
| A `JobStaged` record | It survives a failover | A new state in the queue, the checker, the audit trail and erasure. The snapshot and the members' rows would still be lost with the leader |
| A file in the operator's directory | No server state | It holds 512 probe rows that `erase` cannot reach. The submission sends 1.1 MB again, on a new connection. The directory may be read-only |
| **The leader's memory** | No record and no file. The submission sends one small request | A new leader has none, so the client prepares the job again |

Only the third was built. The rows are ordinary chunks that no job refers to yet, as after an abandoned submission, so erasure needed no change.

The leader cannot verify that a request's rows are those of the tables that its digest names. An analyst, or a stolen key that has since been revoked,
could stage other rows under the digest of the operator's job. So an entry belongs to one key, not to a name or a model.

## What the start rechecks

| Input | Checked by | How |
|---|---|---|
| Settings, tables, release | The client | A digest of the settings and of the tables' content |
| Promoted version, member count, fraud ceiling, stored chunks | The leader | A difference makes the client prepare the job again |
| Single ceilings, the model's newest version | The leader | They are inputs of the initial snapshot, which it then computes again |
| Files and consent | Each member | As for any announced job |

Two things in the member would have made staging useless. It matched its rows by job ID, which any other model's job takes first. And it stopped preparing
new files while it held rows, so a day's file that arrived after staging was read later than without it. It now matches the attempt ID, and reads again.

`job stage` does not wait for the members, because they confirm nothing before a job starts. So `simulate --stage-ahead` takes a number of seconds.

[job-start.md](job-start.md) has the times.
