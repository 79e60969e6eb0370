# Four faults that replicas cannot tell from another

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

Each has an expected failure in `tests/known_issues/test_undetectable_rollbacks.py`.

## Four of five wait after a torn append

**Found by** an independent model tester. E is down, A to D restart, and only A has entry *n*, with a damaged sector.

The same files arise within the fault budget if A, B and E committed *n*, B was rolled back, and A's entry and slot were
damaged. E then has the only copy, and discarding *n* would change a committed version. No record on A's disk helps,
because any record can be damaged too. So waiting is the only safe choice. `status` now names E and `recover`
(`test_leader_with_a_torn_entry_names_the_replica_that_it_waits_for`), and the case remains a known issue,
because the fault budget promises that four suffice.

## Two of three lose their newest segment and its index

**Found by** a model developer. They wait for `recover`, although the third log is whole.

Electing the newest log once all replicas have answered was considered and rejected. The same files arise if the two had
committed more entries while the third was cut off, since the metadata's commit index is written only when idle. That
election would reuse their version numbers in silence. `recover` on either replica now lets the third log win, in any order.

## A replica resumes from a snapshot of its memory

**Found by** a model developer. A and B commit an entry while C is cut off. A stops, and B returns to an earlier snapshot
of its memory and disk. B and C elect a leader without the entry.

If B had only been paused at the snapshot, and A had stopped then, B and C would have the same memory, disks and
messages, and must elect a leader, because any pause and one stopped replica are tolerated. Clocks may jump, so they
prove nothing. Only a counter outside the snapshot, such as a hypervisor's generation ID, tells the two apart.

## `recover` cannot name entries of which no survivor has heard

C stops, and A and B commit an entry. A is then lost for good, and B's disk is wiped. C and the empty B have the same disks and
messages as if A and B had committed nothing, or any number of entries. So no output of `recover` can depend on that entry. Only a commit
that waits for every replica would prevent it, and the fault budget promises commits with one replica down.

## The stops that remain, checked against the code

`tests/replication/consensus/test_ambiguous_losses.py` builds both histories of each case, and requires the reachable replicas' files to be equal byte for byte.
In the first history a new leader would lose nothing. In the second it would reuse the index of a committed entry.

| Case | First history | Second history |
|---|---|---|
| Two of three lose their newest segment | C has every entry | A and B committed one more while C was down |
| Four of five restart with a torn entry | Only A had the entry | A, B and E committed it, and B was rolled back |
| One of three is destroyed, and the leader A restarts | A's disk is intact | A and C committed an entry while B heard nothing, A was rolled back, and C is only down |

Three narrower cases differ in more than those files. None was built, because each changes the quorum rule and its model:

- *With an archive,* it shows the last entry that a client has seen. The operator's forced generation uses that, and loses nothing. Replicas cannot sign one.
- *C led the newest term, and still runs.* It lacks an entry only if A and B elected another leader, which their terms would show. But two known losses exceed the budget,
  so nothing says that either term is current. Two directories that are restored from incomplete copies look the same.
- *A stops cleanly.* It could leave a digest of its files with B. The recorded case was a kill.

## The archive is unreachable

First history: the archive is down for everyone. Second history: only the three replicas are cut off, from the archive and from the operator, who has restored
a new generation from it. That generation has committed other versions and revocations. The old replicas have the same disks and messages in both, so any commit, read or
confirmed revocation in the first is a reused version number, a stale answer or a lost revocation in the second. Only a lease would separate them, and it needs a clock.

The avoidable parts were checked on three real replicas, with the archive's directory renamed. The term stayed 2 for 45 s, and 3 for 40 s after a restart of all three,
so [the elections](archive-wait-looked-like-a-stall.md) have ended. `status` named the store's error. The other commands
[did not](../client/timeout-hid-the-archive.md).
