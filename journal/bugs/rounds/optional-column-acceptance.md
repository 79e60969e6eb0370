# The check of optional columns missed one, and forgot their acceptance

- **Found by:** an independent model tester.
- **Symptom:** a model was promoted although a bank without one of two correlated optional columns had far more alerts.
  A column near the limit needed repeated manual promotions, and one of 0.3.0 stopped promotions after the upgrade.
- **Cause:** the columns were only cleared together. Only the promoted job's own objection counted as an acceptance.
- **Fix:** each column is also cleared alone. A promotion records `unneeded_columns`; the promoted model's other
  optional columns are accepted.
- **Test:** `tests/rounds/policy/test_promotion_alerts.py`.
- **Cost:** an optional field in the record, and up to 16 more scoring passes per job (not measured).

**An acceptance that nobody gave.** The columns of a model of 0.3.0 stayed accepted for all its successors, because an empty
`unneeded_columns` was stored like an unmeasured one. It is now stored as a list, and an unmeasured acceptance ends with the first model
that does not need the column (`test_optional_column_that_no_model_since_0_3_needed_is_checked`). That can cost one manual promotion.
For its direct successor, the leader measures the model of 0.3.0 on its own table, which is in the log (`tests/rounds/policy/test_promotion_alerts.py`).
That reads up to 24 more chunks at a job's end.
