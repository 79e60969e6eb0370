# A worker host kept its port open beyond its timeout

**Found by.** A model developer's probe in a fault campaign.

**Symptom.** The port was open 5.5 s after the replica was paused, against the documented 4.5 s. The manual had then
been loosened to 6 s.

**Cause.** A connection counts silence in whole ping intervals of 1.5 s.

**Fix.** The host counts its replica's silence in its health intervals of 0.25 s. The manual says 4.5 s again.

**Tests.** `test_host_leaves_a_silent_replica_whatever_the_phase_of_its_pings` in tests/coordinator/workers/test_host_pool.py
fails without the fix. An independent model tester's probe measured 4.5, 4.3 and 4.3 s, against 5.4, 4.6 and 5.6 s
before.

**Cost.** A replica whose event loop blocks for over 1.5 s just before a ping can lose a host, which starts a new epoch.
Not measured.
