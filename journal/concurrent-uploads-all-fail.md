# Concurrent submissions on a slow link all fail

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** Six operators submitted tables of 302,000 rows at once, with 10 Mbit/s shared between the replicas. All failed
after 30 s with "more than 256 operator requests are in progress". Of three operators, one started its job.

**Cause.** Each upload has 64 pending chunks, and all operators share `MAX_CONCURRENT_CALLS`. The leader closes a connection
that exceeds it, but its calls continue. The client repeats them, and `_store_chunk` can propose a chunk again.

**Fix.** The limit applies per connection, and a repeated chunk waits for its first proposal. It costs up to 32 MiB of the leader's memory per concurrent submission.

**Test.** `tests/coordinator/test_concurrent_operators.py`.
