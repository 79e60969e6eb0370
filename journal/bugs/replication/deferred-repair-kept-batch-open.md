# After a read error, each repair batch waits for timeouts

**Found by** an independent model tester, as a regression of the [whole-block repair](../../decisions/log-io-errors.md).

**Symptom.** With real processes on loopback, 137 entries of 7 MB took 30 s to repair, and under 5 s before that change.

**Cause.** A batch's last entry shares a block with the next damaged one, so its write is deferred. It stays in
`damaged_parts`, so `Repair` requests it from every peer, each after a timeout, before it starts the next batch.

**Fix.** `Repair` requests only the parts for which `LogStore.needs_copy` holds, which excludes deferred entries.
No second copy triggers a deferred write any more, so the repair of a header now retries it too.

**Test.** `tests/replication/consensus/test_repair.py`.
