# An erasure selected entries by their own times

- **Found by:** three independent model testers.
- **Symptom:** `fedauc erase` exited with 0 and kept rows. After two jobs on one table and a date between them, the second job's probe
  rows and scores stayed. After one job under a clock that was three days ahead, 19 of 19 chunks stayed.
- **Cause:** the leader bisected the log by times that are not monotonic, and the record named only a prefix of the log.
- **Fix:** the state lists the chunks that are not erased, and the chunks of each job. `table_history.py` selects from that list, and
  `TablesErased.later_indexes` names the chunks after the prefix. The request has the sender's time, so a leader whose clock is ahead
  shifts the date, and a future date takes everything.
- **Rejected:** extending the prefix to the table's last job. With one `reference` table for all jobs, the retention period would then
  erase yesterday's table too. Reusing the probe chunk by its digest does not cover the scores.
- **Limit:** a table that was uploaded under a clock that was ahead is dated too late, if no entry was appended before that date had
  passed. A future date still takes it.
- **Cost:** about 20 bytes of state per chunk until its erasure. Each new leader writes the later tombstones to the archive again. A
  chunk that no job names goes with the table that its model could reuse, so a staged job may have to upload again.
- **Test:** `test_erasure_takes_each_earlier_table_with_its_probe_rows_and_scores`.
