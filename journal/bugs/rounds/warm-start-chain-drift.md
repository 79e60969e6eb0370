# A chain of warm starts could drift without a bound

- **Found by:** a known issue.
- **Symptom:** each daily job could lose 0.002 AUC, or a loss within sampling error, and be promoted. In a simulated
  chain that loses 0.001 per job, all 30 jobs were.
- **Cause:** rule 2 added up losses only while the table stayed the same.
- **Fix:** the client also scores a *chain baseline* on the job's report rows: the last cold start or manual promotion, or a
  later version with a significantly higher AUC. A significant loss of 0.01 AUC against it, or of a third of its recall,
  refuses the job and advises a cold start.
- **Rejected:** adding up the differences across tables. That sum is a random walk, which reaches any limit on clean
  days, while a real decline continues through the jobs that measure a gain by chance. For the same reason, only a
  significant gain moves the chain baseline. A limit of 0.002 would refuse chains that learn a pattern which the table lacks:
  one lost 0.0036 on the report rows while it gained 0.005 on the next day. None of these was run.
- **Cost:** the client fetches and scores a second model, in parallel with the first, and uploads 4 bytes per report
  row. One job's selection keeps its tolerance, so `tests/known_issues/test_warm_starts.py` still fails.
- **Tests:** `tests/rounds/policy/test_warm_start_chains.py`, `test_warm_start_submits_the_scores_of_its_chain_baseline`.
- **Failed: no tolerance in a warm start's selection.** With 100 rows of a pattern that the table lacks, five warm starts
  reached a recall of .30 to .51 on it. Selecting only versions without any validation loss left .02, .02, .03, .18 and .42.
  Learning such a pattern costs validation AUC, just as a decline does, so only the chain's total can be limited.
