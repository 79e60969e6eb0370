# Three resource limits that remain open

**Found by** model developers, in benchmarks. Each has an expected failure in tests/known_issues, and no fix was built.

| Fault | Cause | Test |
|---|---|---|
| Members that leave 4 MiB messages unfinished [grow a worker's memory](member-guards.md) | Only each connection has a limit. Under a shared one, those members could hold the whole budget and stop honest uploads | `test_unfinished_messages_of_all_members_share_a_memory_limit` |
| A storm of handshakes on a [slow link](slow-links.md) can cause an election | Handshakes need no credit. The test shows that, not the election, which depends on timing | `test_handshakes_wait_for_the_capacity_of_the_link` |
| A replica's memory grows with the job count | The replicated state keeps a summary of each job, about 440 encoded bytes in the test. That does not explain the 23 MiB once measured over 100 jobs. The log's cache of 32 MiB could, but this was not traced | `test_replicated_state_does_not_grow_with_the_job_count` |
