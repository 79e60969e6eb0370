# One member's expired updates hid a stalled round

**Found by** an independent model tester. While a round had no quorum, one member sent an expired update every 0.4 s. `job status` then
named no missing member, and `fedauc_job_waiting` stayed 0.

**Cause.** Every refused update counted as progress. Each also added a delay near 0 to the median that decides how long a round waits for stragglers.

**Fix.** Only a member's first counted update of a round is progress, and only its first answer enters the median. **Cost:** none.

**Tests.** `test_expired_updates_do_not_hide_a_round_without_a_quorum` and `test_one_members_repeated_answers_do_not_shorten_the_round`.
