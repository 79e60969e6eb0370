# A backup that was written without truncation made uncommitted entries committed

- **Found by** an independent model tester, in the deterministic simulator. It was not repeated on real processes.
- **Symptom.** A backup's files were written over a newer log without truncating its files, as `dd conv=notrunc` does. The backup's uncommitted entries crossed a segment's end.
  The replica read those of the earlier segment as committed, in the current format too.
- **Cause.** A start linked only each sealed segment's last entry to its successor, and then took the segment's first entry as proven. That one was the backup's,
  so it proved the backup's entries before it.
- **Fix.** If a segment's first and last entries have different terms, a start links all entries between them. With equal terms, the last proves the first.
- **Cost.** A start reads the index of each segment in which a term begins. With 20 such segments of 4,096 entries, it took 0.32 to 0.39 s instead of 0.03 s.
- **Result.** Two of 22 schedules that fail with headers of format 2 also failed with current headers. Now 1,400 schedules with current headers pass, and so do
  250 each of the workloads `files`, `generation-files` and `log`.
- **Open.** In formats 1 and 2, such a backup is still joined to a term that begins directly after it. That is [the known limit](backup-over-newer-log.md), inside a segment too.
- **Test.** `test_backup_that_is_written_without_truncation_is_never_read_as_committed`. Without the fix, 8 of its 16 cases fail.
- **An independent check** found no regression. Four deployments of 0.4.0 and 0.5.0 were upgraded, two with unchanged programs and up to 5 segments, and two with smaller segments, up to 58.
  Each had eight faults with kills: torn appends, an erasure, a lost index, lost headers, a truncated segment, and three such backups with 11 to 63 replaced entries.
  Every replica became ready and kept every committed entry. So did 600 new seeds each of `files` and `generation-files`.
  Eight such backups passed without the fix too, so the bug itself has still not been shown on real processes.
