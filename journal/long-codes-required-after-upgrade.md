# Members declined an unchanged job with long codes after an upgrade

- **Found by:** an independent model tester, in the [fix for long codes](long-codes-count-as-constant.md).
- **Symptom:** After an upgrade from 0.3.0, a member without `terminal_id` and one whose handwritten consent lacks it declined.
  The job was not promoted. Consent that a job pinned has the column.
- **Cause:** 0.3.0 ignored the column as constant. It is now a required feature.
- **Fix:** None yet. List the column in `features.optional` or `features.ignore`.
- **Test:** `tests/known_issues/test_text_codes.py`.
