# Concurrent submissions on a slow link all fail

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** Six operators submitted tables of 302,000 rows at once, with 10 Mbit/s shared between the replicas. All failed
after 30 s with "more than 256 operator requests are in progress". Of three operators, one started its job.

**Cause.** Each upload has 64 pending chunks, and all operators share `MAX_CONCURRENT_CALLS`. The leader closes a connection
that exceeds it, but its calls continue. The client repeats them, and `_store_chunk` can propose a chunk again.

**Failed attempt.** A limit per connection let six commands finish, but [filled the leader's memory](closed-connections-keep-their-calls.md).
A repeated chunk that waited for its first proposal [could get no answer](repeated-chunk-is-never-answered.md). Both were undone.

**Fix.** The limit covers a connection's own calls and those of all closed connections. The submissions of one client share an
`UploadWindow`. A repeated chunk waits for its first proposal's log index, and no chunk is stored while a job runs.

In the original case, one job now starts after 60 s, and the other five submissions are told that it runs. With eight threads on one
`Cluster`, the leader reached 191 MiB. The case of the repeated chunk passes too.

**Cost.** The leader can hold 32 MiB of chunks, and their copies, for each connected client.

**Test.** `tests/coordinator/api/test_uploads.py`.
