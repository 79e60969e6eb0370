# A member with 32 other findings dropped `shared_rows`

- **Found by:** an independent model tester.
- **Symptom:** with 34 withheld optional columns, the next sample's job started warm.
- **Cause:** the report kept the first 32 findings, and steady ones came last.
- **Fix:** it first keeps `shared_rows` and `label_rate`, and then the findings that vote on the table. The tester's
  script passes once its consent files also list the ID column, which members now require.
- **Cost:** none.
- **Tests:** `test_report_keeps_the_findings_on_which_the_leader_decides`.
