# A discarded history deposed the live one

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. After two incidents with `recover`, a returning replica of the first one's
history was elected, and the live majority stopped.

**Cause.** Elections assume that a higher last term implies every committed entry. Across `recover` it does not. And
`recover` added the Unix time once per replica, so an earlier history could have the higher term.

**Fix.** A candidate lists the term spans of its log, and a replica refuses one that lacks its committed entries
(`replication/history.py`). That needs no clock. The new term is the time in microseconds plus a random number, so
histories share a term only by a rare chance, also with reset clocks. If all replicas restart with two histories, they
wait, and `status` names the other history.

A second model tester found that a repair accepted the other history's committed header. After `recover`, a peer now supplies
one only if it has an entry of the requested term (`test_header_is_not_repaired_from_a_discarded_history`).

**Tests.** `test_returning_replica_with_a_higher_term_does_not_depose_the_live_history` and the next one in
`tests/replication/test_override.py`.

**Cost.** Terms after `recover` have 16 digits. The returning replica causes one election.
