# Two histories shared a term, and confirmed versions changed

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester.

**Symptom.** After a restore, an old replica booted in term X, and the restored cluster elected a leader in X + 1, which
the discarded history had used. A second old replica then joined as a matching follower. The cluster served the discarded
digests for confirmed versions in 3 of 5 runs, and in one run all restored replicas exited with spliced logs.

**Cause.** Only `recover` added a random number to the term. Adopting a peer's term lost it.

**Fix.** Once a term is at or above `MIN_OVERRIDE_TERM_STEP`, every election adds a random step of up to 10^8. That needs
no clock, and no replica has to know which history a term came from.

The same assumption, that near terms are of one history, was in two more places: [elections](discarded-history-was-elected.md)
and `chain.link_record`, which took the committed entries of a discarded history's backup, copied over a log, as proven.
After a `recover`, a commit now proves only entries that the headers link to the end of the log.

**Rejected.** A jump only after a message from another history: a third replica passes the term on without that
knowledge. A tag of the history in the term's low digits: a replica that never restarted leads with the old tag.

**Limit.** Two restores of one backup can have identical inputs, so only chance can separate them. An election repeats
a given term with a probability of at most 10^-8.

**Tests.** `test_discarded_history_shares_no_term_and_gets_no_quorum` (26 of 40 seeds fail with a step of 1), and
`test_entry_of_a_copied_backup_is_never_read_as_committed`.

**Cost.** After a `recover`, the difference of two terms no longer counts elections, and of two simultaneous candidates
the one with the higher term deposes the other. A damaged header at a change of term made every earlier entry a gap, which
[could block its repair](repair-waited-after-recover.md).
