# `/readyz` gave 200 on a revoked or lagging follower

**Found by** two independent model testers. A follower at version 0 of 200 was ready, and a rolling restart beside a revoked one left no leader.

**Cause.** Knowing a leader sufficed, and heartbeats reach a follower that receives no entries.

**Fix.** A follower asks the leader for its commit index, and must reach it within 1.5 s. The index in replication
messages does not suffice, because they can be as old as the entries that they carry.

**Test.** `test_follower_is_ready_only_with_the_entries_of_a_serving_leader`.

**Cost.** On a follower, `/readyz` and `/metrics` take one more round trip, and up to 3 s more if it is not ready.
