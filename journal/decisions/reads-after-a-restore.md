# Reads after a restore from the archive

**Problem.** An independent test paused three idle replicas, restored the cluster from the archive, revoked an operator and resumed the old
machines. That operator then exported a model that had been rolled back. Only a write met the forced record, and a read asked only the old majority.
The simulator had missed it, because its check of reads excused every leader that a forced generation had superseded.

**Decision.** After a majority has confirmed a read, the leader asks the archive for its last index, and answers once it has committed that
index. A forced record is an index that an old leader never commits. The check of reads now excuses only a generation without the same archive.

| Option | Result |
|---|---|
| A lease on the archive | Rejected: it depends on a clock |
| An empty entry for each batch of reads | Rejected: each poll of a client would add an entry and an object forever |
| Seal the leader if an object follows its log | Rejected: a later leader of the same generation also writes there |
| A check at the end of each batch of writes | Rejected: commits would wait for it |
| **A separate request for the last index** | Chosen. An idle archive costs one `HEAD` and one `GET` of `identity` for each batch of reads |

Reads now wait during an outage of the archive, because an old leader cannot tell that outage from a restore behind a partition.
A leader whose reads have waited for 4 s steps down, as one whose commits wait is replaced, in case a peer reaches the archive.

Members that stay connected make no reads. So a replica that is idle and follows no leader reads the archive's newest record every 5 s, and
adopts it like a record from a handshake. That also informs a minority and a leader that has sealed itself. No rule of safety uses that timer:
the test of reads turns it off. The expected failure is now in tests/replication/consensus/test_archiver.py, with its name.

## Two unsealed copies

Copies of two voters' directories have the files of a power loss of all three replicas at the time of the copy, after which they must elect
a leader. So without an archive they can lose a later entry, and `test_two_unsealed_copies_elect_a_stale_log_without_an_archive` shows that.
An ID of the machine would recognize some copies, but no cloned virtual machine, and it would refuse a disk that was moved. With an archive, the
copies report nothing and a forced generation returns the entry (10 of 10 seeds).

## Jobs in the simulator

The workload `generation-jobs` runs coordinators, workers and members through the commands and faults of `generations`. It found no fault of the product
in 900 schedules. Seeds 1077 and 1341 failed in the harness, which had not expected a pending record to commit during its final steps; both pass since.
Of five mutations tried, it detected four within 60 seeds. It missed `no-read-fence`, and so did 400 schedules of `generations`, probably because their
leaders are rarely idle. A scripted schedule detects that mutation. With the stricter check of reads, 600 schedules of `generations` had no violation.

## Regression scripts

All 13 scripts for the log and 11 for replacements, restores and enrollment ran again. `torn_entry_with_one_replica_down` shows the documented wait, and the
others pass. Eight needed a change of their steps: `reconfigure` after `recover` or a replacement, a leader's new status, and the new files. `operator_trusts_revoked_replica` found an
`IndexError` for a TOML file from which replicas had been deleted, which is now an error that names the replica.

## Commit gaps with 300 members

One run of `benchmarks.faults.replica_changes` at `nice 15`, on 32 cores with a load of 29 to 34. Rounds took 0.5 to 0.9 s. The goal is 5 s.

| Grow to 5 | Move | Replace a disk | Shrink to 4 | Shrink to 3 | Archive in a directory | Archive in S3 | No archive |
|---|---|---|---|---|---|---|---|
| 5.3 s | 2.5 s | 6.9 s | 3.8 s | 3.6 s | 3.6 s | 3.2 s | 4.9 s |
