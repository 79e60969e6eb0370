# Three resource limits that remain open

**Found by** model developers, in benchmarks. Each has an expected failure in tests/known_issues, and no fix was built.
Later changes [paced the handshakes](../../decisions/handshake-pacing.md) and [moved the history of jobs to files](../../decisions/outages.md#the-history-of-jobs).

| Fault | Cause | Test |
|---|---|---|
| Members that leave 4 MiB messages unfinished [grow a worker's memory](../../decisions/member-guards.md) | Only each connection has a limit. Under a shared one, those members could hold the whole budget and stop honest uploads | `test_unfinished_messages_of_all_members_share_a_memory_limit` |
| A storm of handshakes on a [slow link](../../decisions/slow-links.md) can cause an election | Handshakes need no credit. The first test shows that. The second shows the election in the deterministic simulator, with modelled handshakes of 1,000 members at 5 Mbit/s: in 5 of 8 seeds if they start within 1 s, and in 1 of 8 within 3 s | `test_handshakes_wait_for_the_capacity_of_the_link`, `test_handshakes_within_one_second_cause_no_election` |
| A replica's memory grows with the job count | The replicated state keeps a summary of each job, about 440 encoded bytes in the test. Most of the measured growth was [freed memory that glibc kept](leader-keeps-freed-memory.md), which is fixed | `test_replicated_state_does_not_grow_with_the_job_count` |
