# One extra directory entry repeated rows, or kept a member out

- **Found by:** An independent model tester.
- **Symptom:** A hard link doubled a partition. `day-3.metadata.json`, or the file of an interrupted `gzip`, made the
  member decline.
- **Cause:** Links were compared by path, any `*.metadata.json` meant Iceberg, and both refusals were raised for the
  whole source.
- **Fix:** Links are compared by inode, Iceberg needs its `metadata/` directory, and both refusals apply to single
  files.
- **Test:** `test_hard_link_does_not_repeat_rows`, `test_extra_entry_leaves_the_other_files_readable`.
- **Cost:** Not measured.
