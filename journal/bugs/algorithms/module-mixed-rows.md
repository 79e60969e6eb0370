# A module that mixed rows recorded an AUC of 1.0

- **Found by:** an independent model tester.
- **Symptom:** with a `TransformerEncoderLayer` and its default `batch_first=False`, a job recorded an AUC of 1.0000 and was promoted.
  `predict` had 0.82 to 0.91, and the 1% threshold gave 13% to 42% false positives.
- **Cause:** nothing tested that a score depends only on its row. The report scores each class as one batch, which gave the label away.
- **Fix:** a job scores the signature's probe rows together and one by one, and refuses a module whose scores differ by over 0.001.
  A stored model of such a module still loads.
- **Cost:** 16 more forward passes of one row, once per module and process.
- **Test:** `test_job_refuses_a_module_whose_scores_depend_on_other_rows`, with six ways to mix rows.
