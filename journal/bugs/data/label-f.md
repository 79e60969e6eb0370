# The label `F` counted as legitimate

- **Found by:** Two independent model testers.
- **Symptom:** Fraud rows labelled `F` were legitimate if they had a file of their own, or if `features.labels` listed
  `Y` and `N`.
- **Cause:** The check saw one batch at a time, and ran only without `features.labels`. A skipped label in the batch
  disabled it too.
- **Fix:** `LabelReader` collects the spellings of the whole table. The check, also that of a member's partitions,
  applies unless the job lists `F`.
- **Test:** `tests/data/encoding/test_labels.py`.
- **Cost:** Not measured.
