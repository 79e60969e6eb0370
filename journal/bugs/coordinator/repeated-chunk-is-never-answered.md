# A repeated chunk is never answered

**Found by** an independent model tester. It began when a repeated chunk started to wait for its first proposal.

**Symptom.** Two operators submitted one new table while a third started a job on another table. One of the two got no
answer for over 50 s. Before the change, both were refused within 5 s.

**Cause.** `_store_chunk` waits until the digest is in `chunk_indexes`. If `ChunkStored` and `JobStarted` are applied in one
`advance_state`, the latter removes the digest before `wake_waiters` runs.

**Fix.** [That change](concurrent-uploads-all-fail.md) was undone.

**Test.** `tests/coordinator/api/test_operator_api.py`.
