# A model differs from its settings (open)

**Found by** an independent model tester, and confirmed by a test.

| Symptom | Cause |
|---|---|
| A cold start with over 1,024 numeric columns has no squares, so it may miss a difference in variance | An embedding has 2,048 terms |

**Next attempt.** `min_basis_count = 1` for cold starts of up to about 1,500 columns, with measurements of the AUC.

**Test.** An expected failure in `tests/known_issues/test_model_settings.py`.
