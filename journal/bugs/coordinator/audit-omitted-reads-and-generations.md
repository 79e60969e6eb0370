# The audit trail omitted `reconfigure`, and reads of held-out rows

- **Found by:** the review of the known issues.
- **Symptom:** an auditor or operator could read every held-out table through the log, and the authority could replace all replicas, without an event.
- **Cause:** an event came only from a request's own record. A read has none, and the state reads a generation's record as empty.
- **Fix:** the record `EventAudited`. The leader commits one before it sends a page with a table's chunk. The first leader of a generation
  appends one unless the log already has it, so a command that is interrupted cannot omit it.
- **Rejected:** a time and an author in the generation's signed record. Members of 0.5.0 would decode it without those fields, and refuse its signature.
- **Regression:** the history checker did not know the record, so every `fedauc simulate` failed its check until it was added. A model developer noticed that.
- **Cost:** one log entry per generation, and one commit per 4 MiB of tables that is read. The time of a `reconfigure` is that of its first leader.
- **Test:** `test_audit_trail_lists_each_read_of_tables_and_each_generation_once`. `test_replicas_refuse_exactly_the_requests_that_the_role_lacks` now also expects the read.
- **Checked** by an independent model tester, on real processes: an upgrade from 0.5.0, its client, restarts and a restore. The changed test is as strict, as it still compares the whole list.
  - Of the generations that 0.5.0 signed, only the last gets an event. If no version followed it, that event has the time of the upgrade.
  - A read of tables is now a write. When another program had also taken the ballast's space, about 80 such reads stopped all three replicas, as any failed write does.
