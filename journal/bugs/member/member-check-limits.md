# Bad rows that still train, and findings as queries

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** earlier reviews of the checks. What is open has tests in `tests/known_issues/test_member_checks.py`.

| Case | Attempt | Result |
|---|---|---|
| Old partitions after a change of unit by 5 to 25 | Store the held-out table's medians. A fault if the table has moved, and a new partition has left the unit of all baselines. A column's fault stays with its path, since late labels rewrite old partitions | **Kept:** `test_unit_change_by_a_factor_of_ten_leaves_out_the_old_unit` |
| One negated or -999 partition in a first job gave no finding | Report disjoint values if most other partitions are like the table | **Kept:** `test_first_job_reports_a_partition_with_disjoint_values` |
| That partition trains | Make gross findings of a first job faults | Seven tests fail, among them a bank that never has a column, a date column and files per kind of transaction |
| 35% of a file in cents | Make a tail shift a fault | Five tests fail: days with salaries or card testing are left out |
| Days in cents in a single file | A run of whole numbers among decimals, in the row order of the sample, that is like the other rows when divided by 100, and that earlier jobs did not have | **Kept:** `tests/member/test_cent_blocks.py`. One day in 30 was found in 1,498 of 1,500 log-normal samples, and no block in 3,000 clean or sorted ones |
| Other bad days in a single file | By reasoning only: without the decimals as evidence, a block is like a batch of salaries or one customer's rows, and a false fault keeps the whole member out. Leaving out only the block needs its exact counts, which the sample lacks | Open |
| All-zero labels in a first job | No fix exists: the files are identical to a valid window whose newest day has no labels yet, which `LabelSequence` must use | Open |
| Random or offset labels with few or clustered fraud rows | Test `label_signal` from 4 fraud rows instead of 8 | It finds 38 of 40 offsets with 6 fraud rows, but leaves out 6 of 100 valid days whose fraud rows share three columns, and 75 if those have a legitimate row's values. With 8 fraud rows, today's limit leaves out 3 and 65, which is open too |
| A reordered repeat of a file without fraud | Search the new file for 64 sampled rows of the old one | It finds 20 of 20 repeats, but takes 13 of 20 windows with 1% new rows for repeats, and 5 with 3%. Untried: a digest of all rows, for which each read must parse every cell |
| Findings give a chosen value's share to an eighth | Round to quarters | 15% unknown values give a finding, and 61% no fault, against the documented 25 and 60 points. Any exact threshold can be searched over several jobs |

**Cost** of the kept changes: one number per column and job in the history. The search for cents takes 0.3 ms per numeric column
of a single file. A file with a day in cents is left out whole, with its valid days, until it is repaired; so is one with a new
block in a currency without decimals that is worth about a hundredth. The test of a finding at a file's end now uses a factor
of 1,000, that of 35% extreme amounts 99 (100 is the fault itself), and the known issue's test negated days. The rates
above were measured before the exception for round amounts was widened from multiples of ten to even numbers.
