# An evaluation counted trained rows whose IDs an export had changed

- **Found by:** an independent model tester, on a cluster.
- **Symptom:** a bank read a trained CSV file with pandas and saved it again, which removed the leading zeros of its IDs. The evaluation counted 510 fraud rows
  in place of 420, without a finding. With the IDs read as text, it counted 420.
- **Cause:** the file had a new checksum, and a row with an ID was compared only by that ID. The note also has the hashes of the values.
- **Fix:** the member compares the values of every eighth legitimate row that has a new ID. If a quarter of them, and at least eight, equal noted rows, it leaves
  the file out with a finding. That applies only if under 1% of the noted legitimate rows equal another, so chance cannot explain the matches.
- **Rejected, without a run:** leaving out each row whose values match. That would drop recurring payments and the repeated rows of an attack, which IDs exist to keep.
  Ignoring leading zeros would change the stored hashes, and would not cover rounded or newly tokenized IDs.
- **Left:** a file of only fraud, a member whose sample has under a quarter of its legitimate rows, frequent equal rows, and `fedauc evaluate`.
  `tests/known_issues/test_changed_ids.py` has the first two.
- **Cost:** an eighth of the new legitimate rows are hashed, which was not timed. The new rows of a file that is left out do not count either.
- **Test:** `tests/member/test_changed_ids.py`. Twelve of its cases fail without the fix, and three check that equal new rows still count.

## The first fix left out correct files

- **Found by:** an independent model tester of that fix. No release had it.
- **Symptom:** on a cluster, a bank had 40,000 card payments and a file of 300 ATM withdrawals with four amounts. Its next ATM file had only new IDs, and was left out with its 15 fraud rows.
  In process, so was a file of monthly debits, and in one of three seeds an ordinary day after 80 warm starts on coarse columns.
- **Causes:** the limit of 1% applied to all noted rows together, but the decision is about one file. The chance matches of several notes add up. A monthly debit repeats without being frequent in a short window.
- **Fix:** a note also has the largest share of equal rows in any of its files. The rule needs the sum of those shares to be under 5%, and a quarter of the file's new fraud rows must match too.
  The bank's ATM file now counts, while another bank's trained file with other IDs is still left out of the same evaluation.
- **Rejected without a run:** the share of equal rows within the new file. One day has a thirtieth of the matches that a window has.
- **Cost:** changed IDs count again in a file without fraud, and at a member with one file of many equal rows. The new fraud rows are hashed too. A file in which both classes recur is still left out, which is an expected failure.
- **Tests:** the last three in `tests/member/test_changed_ids.py`, whose nine cases fail without this.

## Open: warm starts turn the rule off

- **Found by:** an independent model tester of the second fix, which caused it. Release 0.5.0 counts such rows in every case.
- **Symptom:** on a cluster, a bank had 6,000 rows and a file of 300 with two double charges. Its trained file with other IDs was left out after one to three jobs on the same files.
  After four and five, the evaluation counted its 400 fraud rows. The ATM case above still held.
- **Cause:** each note adds the small file's 1.3% to the sum, although the notes have the same rows. So does each further join of one job.
- **Rejected without a run:** counting each file once, or scaling a note's share by its new hashes. Neither bounds the chance matches if each job samples other rows, or replaces only a small file.
  Correct files would then be left out again.
- **Test:** the expected failure `test_changed_ids_are_detected_after_warm_starts_on_two_double_charges`. With three jobs, it passes.
