# Two restores in which no enrollment can revoke the old machine (open)

**Found by** independent model testers. If the old machines boot during a partition, confirmed versions can be lost.

## A directory is installed again without `enroll`

The two machines have the same key and certificate, so every revocation covers both or neither. Marking a directory as used does not
change its copies. A machine cannot certify a key of its own, because it lacks the authority's key.

A random installation ID, which the first start stores and the peers pin, would tell them apart. But compare:

1. The old machine of replica 1 boots while a partition hides the new one.
2. Replica 1 has one machine. Its disk is wiped and installed again, and later returns to an earlier snapshot.

Its peers receive the same messages in both. The fault budget requires them to admit it in the second, so they admit it in the first.
They could count its disk as lost, but only if they have heard of the later installation. A partition can hide that too: with five replicas,
the new 0, 1 and 2 restore, the new 3 and 4 join only 2, and the old 3 and 4 reach only 0 and 1, to which they look like survivors that restarted.
So a fix must give up the automatic return of a restarted or rolled-back replica, or use an identity that is not on the disk.

**Test.** The case `no_enroll` in `tests/known_issues/test_restore_with_old_machines.py`.

## The roster lacks the old key, and the clock is behind its issue time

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
| Count generations | A and B get the same number. See also the [failed attempt](revocation-missed-unseen-certificates.md) |

The order therefore needs a current roster, or right clocks at both enrollments.

**Test.** `tests/known_issues/test_duplicate_replicas.py`.
