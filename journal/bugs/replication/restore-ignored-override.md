# A restore waited, because the empty replacement ignored its `recover`

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, before any release had the bug. The manual's restore never got a leader after
two uses of `recover` within 1,000 s, or one with a clock ahead.

**Cause.** An empty replica's term at `recover` comes from its clock. The backup's last term was higher, so it looked
like an election since `recover`, which [voids the override](repeated-override.md).

**Fix.** A replica whose override is pending sends the last term that its log had at `recover`. Terms up to that one void
no peer's override. Sending the peer's term after `recover` was rejected: an isolated peer with a stale log would then
hide a real election.

**Test.** `test_restore_needs_one_override_if_the_term_is_ahead_of_the_clock` in tests/replication/test_override.py.

**Cost.** One optional integer in each message between replicas.
