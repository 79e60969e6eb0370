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
