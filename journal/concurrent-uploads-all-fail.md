# Concurrent submissions on a slow link all fail

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** Six operators submitted tables of 302,000 rows at once, with 10 Mbit/s shared between the replicas. All failed
after 30 s with "more than 256 operator requests are in progress". Of three operators, one started its job.

**Cause.** Each upload has 64 pending chunks, and all operators share `MAX_CONCURRENT_CALLS`. The leader closes a connection
that exceeds it, but its calls continue. The client repeats them, and `_store_chunk` can propose a chunk again.

**Failed attempt.** A limit per connection let six commands finish, but [filled the leader's memory](closed-connections-keep-their-calls.md).
A repeated chunk that waited for its first proposal [could get no answer](repeated-chunk-is-never-answered.md). Both were undone.

**Fix to try.** Also cancel a closed connection's waiting calls, limit the pending calls in `ClusterConnection`, and wait for the first proposal's log index.

**Test.** `tests/known_issues/test_concurrent_uploads.py`.
