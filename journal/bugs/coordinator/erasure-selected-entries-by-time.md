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
- **A fast clock that no entry contradicts** still dated a table too late. A chunk of an operator now also has its sender's time, and is old if either time is.
  That time contradicts no other, because chunks can arrive out of order. An analyst's is ignored, since an early date takes all earlier tables too. So an operator's slow
  clock erases tables early, as a leader's does. If both clocks are ahead, nothing has the true time. An entry from a leader that sees a future time in its log was rejected:
  a clock can be corrected after that time has passed. Test: `test_upload_is_erased_by_its_senders_date_if_no_entry_contradicts_the_leader`.
- **Cost:** about 20 bytes of state per chunk until its erasure. Each new leader writes the later tombstones to the archive again. A
  chunk that no job names goes with the table that its model could reuse, so a staged job may have to upload again.
- **Test:** `test_erasure_takes_each_earlier_table_with_its_probe_rows_and_scores`.
- **An independent check of the sender's time:** with a retention period of three minutes, an operator whose clock was 30 minutes behind submitted a running and a queued job. The erasure waited for both, also across a restart of
  all replicas, and both finished. Their tables and the earlier one then went at once. So a table goes early by that clock's error. A clock that precedes the replicas' certificates cannot connect.
