# The leader keeps the memory that its jobs have freed

**Found by** model developers in benchmarks, and traced by an independent model tester.

**Symptom.** The leader had 177, 196 and 201 MiB resident at jobs 50, 275 and 500.

**Cause.** glibc keeps free pages between live blocks. After `malloc_trim(0)`, the same process had 153, 157 and 160 MiB.
Neither `gc.collect()` nor `MALLOC_ARENA_MAX=1` helped.

**Fix.** Each replica calls `malloc_trim(0)` in the trainer's thread after a job's last version. The remaining growth
[is open](open-resource-limits.md).

**Result.** In one run, the leader had 152, 155 and 152 MiB at jobs 26, 51 and 76.

**Cost.** The next job faults those pages in again, and an allocation waits while its arena is trimmed. Neither was measured.

**Test.** `tests/coordinator/test_replica.py`.
