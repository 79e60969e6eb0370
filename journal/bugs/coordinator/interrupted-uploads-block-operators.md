# Interrupted uploads make the leader refuse all operators

**Found by** an independent model tester. It began when the call limit became one per connection.

**Symptom.** Twelve concurrent submissions were killed, with 10 Mbit/s between the replicas. For 57 s, `status` reported no leader,
and `revoke` failed with "more than 256 operator requests are in progress". With eight submissions, that lasted 17 s.

**Cause.** Open connections can together exceed `MAX_CONCURRENT_CALLS`. Once they close, their calls count for every connection until the chunks commit.

**Fix.** A closed connection's calls count only against requests of the same type. In the original case, `status` shows the leader, and `revoke`
is confirmed after 100 s, behind the chunks. `status` took 29.5 s, against 28.5 s before the limit became one per connection.

**Cost.** Closed connections can leave 256 calls of each request type.

**Test.** `tests/coordinator/api/test_uploads.py`.
