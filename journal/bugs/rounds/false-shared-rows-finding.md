# One member's false finding makes jobs start cold (open)

- **Found by** an independent model tester.
- **Symptom.** A member reports that it holds over 5% of the report's fraud rows. Each job on a new table then starts cold.
- **Cause.** Only the member's ceiling limits that count.
- **Failed attempt: limit it to the member's share of the report.** A table can come from one bank, such as the operator's own. With 40 equal members, that bank's true count of 1,000 then becomes 25, the next job starts
  warm, and it reports on trained rows. That [raised a recorded recall by up to .18](../../decisions/trained-row-record.md), which is worse than a cold start. The limit would not stop a hostile set with a tenth of the fraud rows either.
- **No rule on the reports can do better.** That bank and the liar send the same report, and the others send none in both jobs.
- **Not built: a proof of possession.** A member could send a sketch of its matching rows' hashes, for comparison with the report's. But the leader could test a known transaction against that sketch, and a liar
  could claim to be a member of 0.5.0, which sends none.
- **Tests.** `tests/known_issues/test_false_findings.py` shows the bug. `test_table_from_one_small_member_is_shared` shows what a fix must keep.
