# A follower's catch-up stopped the rounds

**Found by.** An independent model tester.

**Symptom.** A follower that copied a 15 MB table at 10 Mbit/s kept the healthy majority from committing for 23 s.

**Cause.** The leader waited for that follower as the screener, and its role messages were queued behind up to 16 MiB of
log entries on the same connection.

**Fix.** Log messages keep the default connection, and all other topics have a second one. The link admits both in turn.
Leaving a lagging follower out was rejected, because the helper would then screen alone, with less privacy.

**Tests.** tests/coordinator/peers/test_connections.py fails without the fix. The tester's script passes.

**Cost.** Two more connections per pair of replicas, with their pings. All replicas must run the same release.
