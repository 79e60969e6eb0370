# Offset labels and inverted files without a date trained, and a trend looked negated

- **Found by:** the benchmark `member_faults`, and an independent model tester of the [fix for reversed days](reversed-days-train.md).
- **Symptoms:** a day whose labels were offset by a row gave no finding. An inverted file trained unless its path had a date. The older days of a
  column that rises through zero were left out as negated.
- **Causes:** no check compared a file's classes. A file without a date could be one of cases. The sign was compared only with the table's.
- **Fixes:**
  - A dated day has the fault `label_offset` if its fraud rows lie under a quarter of the way from the usual legitimate rows to the usual fraud rows, and four
    standard deviations below the other days. No column may tell its classes apart, and it may have at most 1.5 times the usual fraud rate, so an attack's day trains.
  - An inverted file needs no date if no column tells its fraud rows from another file's legitimate rows.
  - A negated day needs a jump of three times the column's usual daily change.
- **Failed:** measuring a day on a line that it had helped to define. For a member without any signal, that gave each day its own noise as a signal, and 2 of 5 such members
  lost a day. Each half of the days is now measured on the other half's line. With the mean of that half, the offset day shortened the line, and 3 of 8 were found, against 7 with the median.
- **That fix caused a bug,** which the test suite found. If no column separates a member's classes, a file of cases without a date could look inverted by chance. Some column must now tell that file's own classes apart.
- **Results.** With `member_faults --first-seed 200`, an offset day of 150 fraud rows is left out in all 20 seeds, and one of 30 in none. An inverted file with a random name is left out in 19.
  Of 35 members of `card_window`, divided by day, none lost a correct day. A shuffled day with 50 fraud rows was found at 13 of 22, and an inverted file without a date at 20 of the 35.
- **False faults remain.** Of 400 generated members whose columns have no signal or a weak one, two lost a correct day. Of 150 with a stronger signal, none did.
- **Left, because no check can decide it:** a negated file without a date has the same cells as a file of refunds (`test_refunds_cases_and_attacks_are_used` has one).
  A file without a date and with offset labels equals one of a channel whose fraud resembles its legitimate rows. A single file has no other file to compare with.
- **Cost:** two passes over the files' summaries, for a member with six files of 50 fraud rows. It was not timed.
- **Tests:** the last five of `tests/member/test_reversed_days.py`.
