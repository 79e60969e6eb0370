# A table that changes but keeps its metadata gets the wrong digest

- **Found by:** an independent model tester.
- **Symptom:** During `job submit`, `cp -p` overwrote the held-out table with one of equal size and modification time. The job
  used the old table and recorded the new one's SHA-256. So it did if a table was renamed into place, and the original renamed back.
- **Cause:** `read_file_versions` compares only the path, inode, size and modification time.
- **Fix:** None yet. Comparing the change time is untried, and would also refuse a `chmod` after an export.
- **Test:** `tests/known_issues/test_changed_tables.py` shows the first case.
