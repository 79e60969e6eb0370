# Closed connections keep their calls

**Found by** an independent model tester. The growth began when the call limit became one per connection.

**Symptom.** Eight threads submitted tables of 302,000 rows through one `Cluster`, with 10 Mbit/s between the replicas.
The leader grew to 1,866 and 2,038 MiB, against 285 MiB before the change, and 191 MiB with three threads.
Six and seven submissions timed out. Before the change, all did.

**Cause.** The leader closes a connection that exceeds `MAX_CONCURRENT_CALLS`, but its calls keep their chunks until these
commit. The client reconnects and repeats them under a new limit.

**Fix.** [That change](concurrent-uploads-all-fail.md) was undone.

**Test.** `tests/coordinator/api/test_operator_api.py`.
