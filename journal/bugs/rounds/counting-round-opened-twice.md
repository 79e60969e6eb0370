# A counting round's sum was opened twice, with different members

- **Found by:** an independent model tester, in 3 of 3 runs.
- **Symptom:** the leader's worker was killed between a counting round's opening and its commit, and a small member stopped. The leader then opened the same fold without that member.
  The two sums differed by its counts.
- **Cause:** only the committed version recorded that a fold had been opened. The same held for a round that opened one class and was then repeated.
- **Fix:** the leader commits a `CountAnnounced` record with the sum's members before it requests the screening. Every later sum of that fold leaves out other members, and stays closed
  if one of these is missing. After two such rounds, the fold is skipped, and the columns come from the other folds. The history checker verifies the members of each opened count.
- **Rejected:**
  - Skipping every announced fold after a crash. A crash alone would then cost quality.
  - Recording the screening weights too. Their random vectors change some honest member's weight in many rounds, so most repetitions would stay closed.
  - Recovering the lost sum from the helper. The leader's share would have to be in the log first, and a failure of both would still lose it.
- **Cost:** one more commit in each counting round. A crash repeats the round as before. If it coincides with a member's departure, it adds one round, and a skipped fold cost
  one `card_window` job .0002 AUC and .006 recall.
- **Fixed later:** [other weights in a repetition, and the count that is open at an upgrade](count-repeated-with-other-weights.md).
- **Open:** a crash together with a departure skipped a fold in 7 of 28 jobs that aimed at it, and cost .0006 to .004 AUC.
- **Tests:** `tests/rounds/leader/test_counted_members.py`. Seven of its nine cases fail without the fix. The tester's script now exits with 0.
  With a counted feature patched into the `boosting` schedules, 433 seeds had no violation. They had 26 closed repetitions, and 7 skipped folds.
