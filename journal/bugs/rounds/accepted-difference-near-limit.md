# A lasting difference near its limit was refused again

- **Found by:** an independent model tester of the fix.
- **Symptom:** 27% of a column's values were always missing at the members, and none in the table. The operator promoted
  the first job, as the manual says. The eleventh was refused for the same difference.
- **Cause:** one promoted job without a majority ended the acceptance. Since [moderate findings count](moderate-majority-finding.md),
  sampling error around their limit of 25 percentage points decides whether there is one.
- **Fix:** a moderate difference stays accepted while a quarter of the members report it for any file.
- **Cost:** a consortium of a few members with one file each can still lose the acceptance by chance.
- **Test:** `test_accepted_difference_outlasts_jobs_without_a_majority`.
