# One needed optional column accepted all others

- **Found by:** an independent model tester.
- **Symptom:** After a first job needed one of two optional columns, a model that needed the other was promoted without
  a remark. A bank without it got 0 false alerts instead of 300.
- **Cause:** The measurement returned one Boolean, so every optional column was recorded as needed.
- **Fix:** `list_needed_columns` returns those that are needed separately, and the others only if they are needed
  together.
- **Test:** `tests/rounds/policy/test_promotion_alerts.py`.
- **Cost:** No early exit from the up to 17 scoring passes; time not measured.
