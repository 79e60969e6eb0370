# The log forgot that members held the table's rows

- **Found by:** an independent model tester.
- **Symptom:** after `fedauc promote` of a queued or cancelled job, or after a warm start on the same table, the next
  job started warm and reported on rows that members had trained on.
- **Cause:** the fact was a field of the job's own promotion decision. An override replaced that decision, a cancelled
  job had none, and a warm start did not inherit it. The override also dropped the accepted columns.
- **Fix:** the state machine derives `Job.has_member_rows` from the committed reports at each version, and from the
  parent. An override keeps the columns' faults. A replay gives the jobs of earlier releases the same field.
- **Cost:** none measured. [trained-row-record.md](../../decisions/trained-row-record.md) has the bias.
- **Tests:** `tests/rounds/state/test_shared_rows.py`,
  `test_promotion_of_an_overridden_job_accepts_its_optional_column`.
