# A table that changes but keeps its metadata gets the wrong digest

- **Found by:** an independent model tester.
- **Symptom:** During `job submit`, `cp -p` overwrote the held-out table with one of equal size and modification time. The job
  used the old table and recorded the new one's SHA-256. So it did if a table was renamed into place, and the original renamed back.
- **Cause:** `read_file_versions` compares only the path, inode, size and modification time.
- **Fix:** It also compares the change time, which every write and rename sets: of the files, of the table's directories,
  and of the symbolic links on their paths. Hashing before and after the read would miss a table that is renamed back.
- **Test:** `tests/client/jobs/test_upload.py`.
- **Cost:** A `chmod`, a new hard link or a new entry in the table's directory during a submission also fails it.
- **Directories above the table:** Unrelated files change them too, so a change is no reason to refuse. If a directory and its parent have both
  changed, as after a rename, the submission reads the tables again, and requires the same chunks and digests.
- **Limits:** The file system must keep change times. The same replacement during both reads is not detected.
