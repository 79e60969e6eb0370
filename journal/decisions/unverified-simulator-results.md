# Two gaps in the evidence for elections

Both were **found by** a model reviewer, in this journal.

**Two late commits had not been replayed against their fix,** because c2640cd changed the faults that seed 803327 draws.
They were now run on its parent, with the methods of `Election` replaced by the fixed ones when the liveness check
begins, so the faults are the same. Seed 801627 takes 7.3 s instead of 10.1 s, and seed 803327 6.4 s instead of 11.0 s.
The earlier late commit that led to steady requests in the workload was not replayed.

**No test failed if a pre-vote response did not wait for the crash vector's sync.**
`test_vote_is_sent_only_after_its_crash_vector_is_durable` now does. There is still no schedule that loses an entry
without that rule, and random schedules still rarely reach a forgotten vote.
