# Differences that row counts do not show revealed a few rows

- **Found by** a model's design review and the random sequences of [the first fix](differences-reveal-rows.md).
- **Symptom.** One exchanged row, a segment that nearly equals a day or another column's segments, and three days' segments each left a single row by subtraction.
- **Cause.** The leader compared only row counts.
- **Fix.** `EvaluationCommitted` has a sketch of each opened histogram: 48 sums of its first layout's bins under fixed signs. The leader searches greedily for a sum or difference of earlier sketches that nearly equals a new one.
  If the estimate is between 0 and half of `min_sum_rows`, the segment is withheld, or the evaluation fails.
- **Rejected without a run.** The distance from the earlier sketches' span: two harmless segments of 35 rows give 17, and 48 sketches span everything. Sketches of row hashes from the members: they would be exact for tied scores too, but change the update's length, so members of 0.5.0 could not take part.
  Comparing the published alert counts: different rows of equal counts also differ by few alerts.
- **Test.** `tests/evaluation/test_sketches.py`, and `test_one_exchanged_row_is_not_opened` on replicas.
- **Result.** Of 600 random sequences of segments from seed 1000, 18 isolated under 32 rows without the sketches, down to 2 rows. With them, two did: 11 and 12 rows.
  In 3,750 daily evaluations with 33 to 40 new fraud rows per segment, none was refused, and two segments were withheld by chance. A search took up to 0.04 s.
- **Left.** The estimate has an error of 20%, so differences of about 10 to 31 rows can pass. So do histograms with under 16 effective bins, amounts, and many changed rows of one member whose counts stay equal.
  The leader has opened the histogram before it decides, so the rule protects the result and the log, and not against the leader.
- **Cost.** Up to 13 kB per record, which tell about 170 bits of each histogram. A correction of one row's values now blocks evaluations of those weights until more rows arrive.
- **The simulator.** The extra task changed its schedules. In seed 8, a member then never got an evaluation's task, and the evaluation was rightly refused. Seed 24 did so before. The checker now expects that refusal if exactly that member computed no update for one of the two jobs.
- **Checked by** an independent model tester. The simulator's checker accepts more than before: also a member that the earlier result lists as missing. But the refused difference must still equal that one member's rows.
  A leader that was changed to refuse equal counts was reported in 7 of the 11 seeds in which it did so. In the other four no job failed, as is right for a refused refinement. No seed below 24 has two differing members, so that case was only read.
  `test_no_combination_of_segments_isolates_few_rows` had begun to skip refusals in its earlier cases too, and fails for them again. Of 1,440 daily evaluations with distinct or only 20 to 200 scores, sketches refused none and withheld no segment.
