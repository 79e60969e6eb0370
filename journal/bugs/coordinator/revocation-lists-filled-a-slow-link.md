# Hundreds of revocations failed `job submit` and `revoke` on a slow link

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. At 1 Mbit/s and 450 or more revocations, both commands failed with "no majority of the
replicas sent a revocation list".

**Cause.** Cutoffs made a revocation about 24 serials. Each query, reply and change sent the whole list to each peer, a query has
4.5 s, and each retry queued more copies.

**Fix.** A connection to a peer or a worker host carries each serial once. It delivers in order, so a reply still proves that the
whole list has arrived. A new connection starts with the whole list. The messages' format is unchanged.

**Test.** `tests/coordinator/test_revocation_exchange.py`, with seeded sequences of connections, closures and revocations.

**Cost.** Each connection references the last list that it sent. A replica's status still has the whole list, and `job submit`
still sends the roster's. At 1 Mbit/s and 600 revocations, `job submit` took 60 and 62 s and `revoke` 3 and 4 s; before
cutoffs, 42 s and 2 s. At 2,000 revocations they took 91 s and 11 s, and `status` failed, which is [now fixed](status-timeout-measured-duration.md).
