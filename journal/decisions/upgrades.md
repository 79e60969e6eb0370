# Reading the log of an earlier release

**Problem.** In 0.1.0, log records and member messages embedded the job file's structs, which refused
unknown fields, and the format version was checked only after decoding. Removing one setting made replay
fail; adding one made members reject their assignment. The next release changed nearly all of those structs.

| Option | Result |
|---|---|
| Rewrite the entries at the upgrade | Impossible: a version's digest is the SHA-256 of its entry, and members have seen it |
| Only ignore unknown fields | Necessary, and done: `convert_settings` now checks the job file. Not enough, because a new required field or a changed default still breaks or changes old records |
| Convert old records to today's `TrainingPlan` and `Snapshot` | Needs invented values, and an edit whenever those structs change |
| **Split each record into history and training state** | Chosen. `records_format_1.py` freezes the fields that outlive a job. Settings are stored as plain data, and parsed only while their job runs |

A job that was running at the upgrade fails with a reason, because its optimizer no longer exists. Its
versions remain and can seed a warm start.

**The fixture** (626 KiB) is a stopped three-replica deployment of 0.1.0, with a checkpoint and an
accepted update that no version holds. Its certificates last a century, because the default year would make
the test expire. On its first day it found that an unchanged job file could not warm-start from an old
version: the default `[model]` had changed. A warm start now inherits the parent's. A schema test found
`forbid_unknown_fields` again on a struct that had been rewritten.

**Protocol versions.** Each side decodes only the message type and `protocol_version` first. Real processes
of both releases were paired in both directions: `member`, `member --check` and `job list` named both
versions in all six cases.

## Format 3

Format 2 had the split into history and training state only for format 1's records: its own were decoded with
the live structs. So before any of them changed, `records_archived.py` took over format 2 as well. Fields with
defaults sufficed, and a job of either earlier format that was running fails with a reason.

Replay must keep the effect that a record had in its own release. Two rules changed (any operator's promotion
during a job overrides it; a repeated attempt ID has no effect), so `state.py` applies them from format 3 on.
Applied to old records, the first could have changed which version is promoted at the upgrade.

**The second fixture** (739 KiB) is a deployment of 0.2.0 with its members' directories: daily partitions, a lookup
column, a warm start, a rollback and a running job. Its test also runs the next day's job, which must be promoted
and reach the members.
