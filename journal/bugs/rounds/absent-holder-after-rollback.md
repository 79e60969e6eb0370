# A rollback or three trials ended the wait for an absent holder

**Found by** an independent model tester of the daily workflow. That tester only suspected the last two rows.

| Symptom | Cause | Fix |
|---|---|---|
| A job was promoted on the first day without a large holder | The three delayed tables were counted from the promoted version's job, trials included | Only jobs since the last promotion count, and no trial |
| A holder that stopped after the middle of a job counted as present, and its pattern's recall fell from 0.38 to 0.31-0.34 | Any update in the second half sufficed | It also needs one in the last 8 rounds |
| Tolerated losses on one table added up if only `reference` changed | Both tables' digests were compared | Only that of `holdout` is |

**Test.** `tests/rounds/policy/test_promotion.py`.

**Cost.** After a rollback, an absence can delay three more tables. The 8 rounds were not tuned.
