# One model's uploads hid another model's stall

- **Found by:** an independent model tester of the [fix for long rounds](long-round-counted-as-stalled.md). It is a regression of that fix.
- **Symptom:** a job needed a member that reached only the followers, and another model's rounds filled the leader's link. The job had no version when the run ended after 240 s. Without the other job, the leader handed over within 50 s.
- **Cause:** time on a full link did not count as a stall, without a limit. The link's estimate does not know whose bytes fill it.
- **Fix:** that time counts a quarter, so the wait ends after 180 s. The same run then had a new leader and a version after 210 s, because the other job was the slowest one for the first 20 s.
- **Not chosen:** counting the time whenever another model commits. A small model's rounds beside a large one's long round would again cause a needless handover.
- **Cost:** a round of over 180 s can cause a needless handover if some member reaches only a follower. The wait then doubles.
- **Test:** `test_link_that_another_model_fills_does_not_hide_a_stall`.
