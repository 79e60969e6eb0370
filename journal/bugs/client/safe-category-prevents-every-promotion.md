# A new category that was truly safer prevented every later promotion

- **Found by:** an independent model tester of the [fix for new categories](../training/new-category-with-late-labels.md), which caused it.
- **Symptom:** a table of seven days had a new wallet on every day, with a tenth of the usual fraud rate and complete labels. On a cluster, both later jobs were refused,
  although each gained over 0.006 AUC. With the usual fraud rate, the job was promoted.
- **Cause:** under eight days, a category was recent while the promoted model lacked it, and the refusal kept that model.
- **Fix:** if the table has days, the newest rows must also have the category twice as often as the oldest.
- **Left:** a table without a timestamp cannot show that. One `fedauc promote` settles it, which the table of intended changes now says.
- **Failed:** comparing with all rows, which misses a category of over half of the days. Another independent model tester had one with late labels on the last of two days,
  and on the last four of seven. On a cluster, both jobs were promoted, and the live AUC fell from .873 to .827 and from .880 to .852. Both are refused now.
  The second is promoted with complete labels, and so are the jobs of the symptom.
- **Cost:** a truly safer category delays the promotion until the table's oldest day has it, which takes up to six days.
- **Test:** `test_new_category_is_not_recent_once_all_days_have_it`.
