# A fold was skipped although none of its sums had been opened

- **Found by:** an independent model tester of the fix, on real processes.
- **Symptom:** screening excluded a member with a quarter of the rows in a counting round, so the sum lacked noise and stayed closed. That member then stopped.
  Two more rounds stayed closed, and the job skipped the fold without any crash. Its AUC was .8421, against .8457 before [the announcements](counting-round-opened-twice.md).
- **Cause:** `CountAnnounced` precedes the screening, so it also bound the fold to the members of a sum that nobody saw.
- **Fix:** if the attempt that announced a fold gets only zero levels, its leader commits an empty announcement, which withdraws the first. A repetition never withdraws one,
  because the lost attempt may have been opened. The same job now has .8455.
- **Rejected:** announcing after the screening. The screener sends its levels straight to the helper, which then opens its share.
- **Replaced:** the leader now [announces after the screening](count-repeated-with-other-weights.md), so no announcement is withdrawn.
- **Cost:** one more commit in such a round.
- **Remains:** a crash that coincides with a member's departure still skips the fold. In 7 of 28 faulted jobs that aimed at that moment, it cost .0006 to .004 AUC on a table whose merchants carry the signal.
- **Tests:** `test_sum_that_screening_closes_requires_no_member_later` and `test_closed_repetition_still_requires_the_members_of_the_lost_sum` in `tests/rounds/leader/test_counted_members.py`.
