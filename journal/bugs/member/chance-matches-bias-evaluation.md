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

## Counting added files was tried and removed

The decline is a regression against 0.5.0 for the usual layout of one new file per day, and it is open: see `test_new_day_of_few_distinct_rows_counts_without_an_id` in `tests/known_issues/test_evaluations.py`.

**No rule can be right in every case.** With 24 distinct rows, a file of 100 copies and 400 new rows can equal, byte for byte, a file of 500 new rows.

**The attempt** (`member/added_files.py` in 5b571d75) decided by evidence, and only where the member would otherwise decline.
All rows of a file counted if its name and its hash sum were new, a noted file was still present, and in each class at most a tenth more rows matched than Good-Turing predicts, beyond four standard errors.
For tables of 24 to about 30,000 distinct rows, new days counted exactly, and rewritten, copied, cumulative, merged and renamed files were declined.

**Why it was removed.** An added file could hide about a tenth of copies, and more if it was small or all rows were frequent. Those rows had trained, and counted without a warning.
A row may count only if its member can show that it did not train. A decline states its cause and its remedy, so it is the lesser bug.
