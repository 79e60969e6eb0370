# A weekend was left out as offset, and a file of cases as inverted

- **Found by:** an independent model tester of the [fix for offset labels](offset-labels-train.md), which caused both.
- **Symptoms:** if both classes had lower values on weekends, 5 of 16 generated members lost a correct day. A file of cases without a date was left out at 8 of 8
  members that also had a file of five rows, and at none without it. A cluster showed both.
- **Causes:** the offset check measured only the fraud rows' position, and no single column showed that the day's classes differed. The check of an undated file asked
  whether its fraud rows resemble any other file's legitimate rows, and a few rows differ significantly from nothing.
- **Fixes:** an offset day's classes must lie under half of the usual distance apart. An undated file is compared only with files that have at least half as many
  measured rows as the largest.
- **A third case,** seen in process: undated files counted as the other days of a dated file of cases, which then needed no further evidence. All 12 such members lost it.
  A file now needs that evidence whenever it is compared with undated files.
- **Results:** none of those members loses a file. An offset day is still left out at 16 of 16.
- **Left:** an offset day on which both classes move halfway towards the usual fraud rows trains, at 8 of 8 members. Such a day can be valid.
- **Cost:** none.
- **Tests:** `test_days_on_which_both_classes_shift_are_used`, and the small file and the dated cases in `test_file_without_a_date_is_left_out_if_it_is_inverted_but_not_if_it_has_cases`.
