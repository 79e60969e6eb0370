# An evaluation had its own copies of the training rules

**Found by** an independent model tester and a model's design review.

| Symptom | Cause | Fix |
|---|---|---|
| One old unreadable file made a member decline every evaluation | Any file's error failed the call | The file is left out, with training's finding, which the result has in `detail` |
| 2 fraud rows with 16 copies each passed `min_class_rows = 20` | Copies counted, and each class was withheld alone | Both call `must_withhold_rows`. An evaluation counts distinct scores, which are what it reveals |
| A member with `job_minimums.sum_noise = 2` declined | The evaluation had default settings | It inherits each key that a member checks |
| With only the ceilings `(20000, 0)` enrolled, no legitimate row counted | A copy of the rule lacked the case of a total of 0 | It calls `compute_unenrolled_limits` |
| After an evaluation, `member --check` tested the old version's columns | The schema was that of the newest job of any kind | Workers get the newest training job's |

**Cost.** A file that is still being written no longer makes its member wait, so the result lacks it.

**Test.** `test_member_has_the_same_verdict_as_in_training`, `test_evaluation_inherits_each_setting_that_a_member_checks`, `test_member_above_its_ceilings_counts_a_sample`, `test_result_survives_a_failover_and_later_training`.
