# A `month=` directory hides the dates of its files

- **Found by:** an independent model tester.
- **Symptom:** under `year=2026/month=03/`, four daily files without labels trained, and gave no finding.
- **Cause:** `parse_day` ignored the rest of a path that had any Hive date key, so the month was one day.
- **Fix:** only a key of a day is final. Below a key of a year, month or week, a date or a `day-N` is used.
- **Cost:** none.
- **Test:** `test_day_of_a_path`.
