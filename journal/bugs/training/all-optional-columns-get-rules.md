# If every column is optional, all get rules

- **Found by:** an independent model tester.
- **Symptom:** a job that listed all seven features as optional had 676 rules.
- **Cause:** the stage took an empty `feature_inputs` for a plan without a spec, and then let the rules read each input.
- **Fix:** the fallback served only the in-process runner, which now lists those inputs itself.
- **That fix caused a bug,** which an independent model tester of the fix found. The stage still ran, for 14 rounds on a constant column, and its screen
  removed the weights of three of four honest banks. The report called them excluded. A plan without `feature_inputs` now has no boosting stage.
- **Cost:** such a job ignores `boosting_rounds`.
- **Test:** `test_job_whose_columns_are_all_optional_gets_no_rules`.
