# Old machines that no enrollment revoked lost confirmed versions (partly open)

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** independent model testers. After a restore, two old machines booted while a partition hid the new ones.
With a replica that had missed a commit, they elected a leader without it.

**Cause.** No enrollment revokes an old machine if its directory is installed again without `enroll`, or in the case of the last section.
Each old machine then looked like a restarted replica, and the quorum rule allows for only one rolled-back disk among those.

**Fix.** [Installation IDs](../../../docs/design/replication.md#recovery), from an independent model tester's prototype: each old machine counts as a lost disk.
Beyond the prototype, a directory from `fedauc init` and a backup without its own `recover` also draw an ID. The IDs are an optional field of
the metadata and of messages, so earlier logs open unchanged.

**Cost.** 11 bytes per ID in each message. The set grows with each lost disk and `recover`, and not in a crash loop. Removing an ID
would admit the machines that it excludes. New machines also count as lost if they hear an unknown ID of their predecessors, so
a cluster that unrevoked old machines have reached may need `recover` again.

**Tests.** `tests/replication/test_installations.py`, and the cases `no_enroll` and `slow_clock` of
`tests/replication/test_restore_with_old_machines.py`. With real processes, the old machines elected a leader without a confirmed
revocation before the fix, and stay `recovering` with it.

Of the 5,044 five-replica schedules that focus on elections in seeds 0 to 99,999,
two detected the mutation `no-crash-vectors` before the fix, and three do with it.

## Failed attempts

- **An argument that no fix exists.** Peers cannot distinguish an old machine from a rollback, which they must admit, and a partition could hide the new
  installation: of five replicas, the new 3 and 4 join only 2, and the old 3 and 4 reach only 0 and 1. The second part is wrong. A replica
  acknowledges nothing until a quorum has stored its crash vector, so the new 3 and 4 never recover there. And a lost disk is admitted too.
- **Counting a replica as lost although `recover` started it.** A returning replica of a discarded history then stopped the live one, in 161 tests.

## Still open

Unrevoked old machines that form a quorum among themselves commit a second history. They have the disks and messages of a cluster that
restarts without any restore, and that cluster must commit. So no rule in a replica can stop them. Test: `tests/known_issues/test_quorum_of_old_machines.py`.
[Five other faults](installation-id-faults.md) of the IDs are fixed.

## No revocation if the roster lacks the old key, and the clock is behind its issue time (open)

Let both backups predate two enrollments of one ID, A and B. Each starts from the same copy of `consortium/operator`, and their clocks show a > b.

1. A is first, and B's clock is slow. B must revoke A.
2. B is first, and both clocks are right. A must revoke B.

Each `enroll` has the same inputs in both orders, and the stopped cluster adds none. So B's list cannot cover A in the first order
without covering it in the second, where the boot of an old machine would then revoke the live one.

| Option | Why it fails |
|---|---|
| Refuse a clock that is behind a stored time | b is after every time in the backups. It would also block `enroll` after one command with a fast clock |
| Refuse a missing roster | An outdated roster equals one that was current. With a right clock, the cutoff already covers a missing one |
| Add a margin to the cutoff | The issue time must follow the cutoff, so A has the same margin |
| Count generations | A and B get the same number. See also the [failed attempt](../pki/revocation-missed-unseen-certificates.md) |

The order therefore needs a current roster, or right clocks at both enrollments.

**Test.** `tests/known_issues/test_duplicate_replicas.py`.
