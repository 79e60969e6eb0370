# Subpackages, and tests by module

**Problem.** Seven packages had 30 to 50 modules in one directory. Many test files were named after one bug, and 81 files
imported from a test module.

**Decision.** Those packages have subpackages in one-way layers, which import-linter checks. The tests have the same
directories. No import path that a released manual shows has changed, and there are no aliases.

| Option | Outcome |
|---|---|
| `training/boosting/` keeps the member's code | Rejected: `member`, `holdout` and `boosting` would import each other. It holds only the leader's side |
| Subpackages in `cli/` | Rejected: it has one file per command, and no order |
| One file for the jobs that measure quality | Rejected: each has its own table and helpers, and one pytest worker would run them all. They are in `tests/training/quality/` |
| Merge files with a cluster fixture of module scope | Rejected: the cluster would run during the other file's tests |
| Move every branch on an old format to `compatibility.py` | Rejected for one-line conditions. Only whole conversions are there |

## Tests

430 test files became 340. The 6,627 collected test names were equal before and after, and no assertion changed.
A merged file has the docstring of each former file as a comment. `git log -S TEST_NAME` finds a test's earlier file.

`test_slow_modules_exist` was added and then removed: it failed the suite for a stale line of `tests/slow_modules.txt`, which has no effect.

## Names

| Before | After |
|---|---|
| `Ingest`, `ModelIngest` | `WorkerStateMachine`, `ModelWorker` |
| `Archive` in `rounds` | `RecordReader`. The archive is the log's copy in an object store |
| `Arrivals`; the workers' `AnnounceJob` | `UpdateBatch`; `JobAnnouncement` |
| `Notice` between replicas | `TermNotice`, with the same tag in messages |
| `Connection.supersede`, `PeerNetwork.heal` | `close_as_replaced`, `end_partition` |

`Cluster.revoke` keeps its name, because it is released.
