# A new category that was truly safer prevented every later promotion

- **Found by:** an independent model tester of the [fix for new categories](../training/new-category-with-late-labels.md), which caused it.
- **Symptom:** a table of seven days had a new wallet on every day, with a tenth of the usual fraud rate and complete labels. On a cluster, both later jobs were refused,
  although each gained over 0.006 AUC. With the usual fraud rate, the job was promoted.
- **Cause:** under eight days, a category was recent while the promoted model lacked it, and the refusal kept that model.
- **Fix:** if the table has days, the newest rows must also have the category twice as often as all rows.
- **Left:** a table without a timestamp cannot show that. One `fedauc promote` settles it, which the table of intended changes now says.
- **Cost:** in a table of seven days, a category of the last four or more is not measured.
- **Test:** `test_new_category_is_not_recent_once_all_days_have_it`.
