# Categories such as `Mon 09:00` were ignored as timestamps

- **Found by:** an independent model tester, in the change that recognized dates with a weekday.
- **Cause:** any word that starts like a weekday was accepted, also before a time of day.
- **Fix:** the English names are listed, and a date must follow.
- **Test:** `test_word_before_a_time_is_a_category` in `tests/data/csv/test_writer_dialects.py`.
- **Cost:** none.
