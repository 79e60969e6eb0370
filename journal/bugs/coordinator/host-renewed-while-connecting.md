# A worker host that was renewed while it connected served nobody

**Found by.** An independent model tester.

**Symptom.** After a renewal during a partition, the host was `serving` with no members, which expected its old serial.

**Cause.** The host noted its serial after its workers had started, and not when its handshake began.

**Fix.** A client's connection keeps the serial with which it began, and the host compares with that.

**Tests.** `test_host_reconnects_after_a_renewal_during_its_start` in tests/coordinator/workers/test_host_pool.py
fails without the fix. The tester's script passes.

**Cost.** None.
