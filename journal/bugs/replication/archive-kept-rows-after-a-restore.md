# After a restore, an erasure left rows in the archive

- **Found by:** two independent model testers.
- **Symptom:** exit status 0, while a shortened archive kept all 10 chunks of a new table, or a directory archive kept a crashed
  leader's temporary file with a whole chunk.
- **Cause:** a restore reuses indexes. The archive's stored progress still covered them, and a temporary file was deleted only if its
  index got a tombstone.
- **Fix:** every new leader lowers a progress that exceeds the archive's end. An erasure deletes every temporary file, except one of the
  entry that is created next.
- **Cost:** one more read of the archive before a new leader's first commit.
- **Tests:** `test_table_is_erased_after_a_restore_from_a_shortened_archive`,
  `test_replacement_removes_temporary_files_of_reused_and_of_lost_indexes`.
