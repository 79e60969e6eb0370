# New categories prevented a promotion

- **Found by:** an independent model tester.
- **Symptom:** a column whose 30 campaigns were replaced every third day needed a manual promotion each time.
- **Cause:** 20 or more unknown values were a fault, to detect identifiers.
- **Fix:** they are a fault only if most rows have a value that is too rare for a weight.
- **Test:** `tests/client/jobs/test_holdout_checks.py`.
- **Cost:** a recoded column is now only a finding; the checks of the AUC and the alert rate must detect its effect.
