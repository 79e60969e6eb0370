# Chance matches biased an evaluation without IDs

**Found by** an independent model tester of the fix for [trained rows](evaluation-guesses-trained-rows.md). Three members had five trained daily files of 6,000 rows, with four rounded numbers and a channel.
They left out 69% of the next day's rows, and the threshold for 0.1% had 0.395% false positives instead of 0.120%. Release 0.5.0 was exact.
With distinct rows of which only the amount and the channel were required features, they left out 55%.

**Cause.** A row without an ID is left out if it equals a trained row. Chance matches are the frequent rows, which have low scores.

**Fix.** A note has the share of its legitimate rows that equal another, which estimates the chance of a match. A member declines if that share and the share that it would leave out both exceed 1%.
No doubtful row counts. Copies among the fraud rows have no effect, except in a note of format 1, which has one share for both classes.

**Rejected without a run.** Counting the matches that chance explains is the guess of 0.5.0. A hash of the optional columns would count a trained row once an export fills in such a column.

**Cost.** Such tables need `id_column`. So does a member whose files overlap, because their copies look like chance. A warm start's ancestors together match more rows than the largest of their shares says.

**Test.** `test_chance_matches_are_few_or_the_member_declines`. `test_note_of_format_1_is_used_as_far_as_it_is_comparable` now expects a decline for a share of 0.4, and the counts for a share of 0.

## Daily files count again

The decline was a regression against 0.5.0 for the usual layout of one new file per day.

**No rule can be right in every case.** With 24 distinct rows, a file of 100 copies and 400 new rows can equal, byte for byte, a file of 500 new rows. So `member/added_files.py` decides by evidence, and only where the member would otherwise decline.
All rows of a file count if its name and its hash sum are new, a noted file is still present, and in each class at most a tenth more rows match than Good-Turing predicts, beyond four standard errors.
A note allows that only if equal pairs are as frequent within its files as between them. Otherwise overlapping exports of distinct rows would look like chance.

Unlike the share of 0.5.0, this is decided per file and class, against one job's note. `tests/member/test_added_files.py` has tables of 24 to about 30,000 distinct rows. New days count exactly, and rewritten, copied, cumulative, merged and renamed files are declined.

**Left.** An added file can hide about a tenth of copies, and more if it is small or all rows are frequent. A member whose only file was replaced declines, as does one whose note is of 0.5.0. **Cost.** Such a file is read three times.
