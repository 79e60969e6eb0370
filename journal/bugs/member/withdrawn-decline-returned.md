# A new epoch restored a withdrawn decline

**Found by** an independent model tester. After half-open connections and a helper's crash, a job failed with "9 of 10", although all took part.

**Cause.** Declines were kept per worker, so a stale connection's decline could override the newer connection's state.

**Fix.** `WorkerDirectory` keeps one per member, from its newest `Presence`.

**Test.** `test_new_epoch_does_not_restore_a_withdrawn_decline`.

**Cost.** None known; not measured.
