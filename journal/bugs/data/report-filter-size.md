# The report filter exceeded a log entry, and omitted legitimate rows from 400 members on

- **Found by:** an independent model tester, and a known issue.
- **Symptom:** a table of 7.6 million fraud rows was refused after its upload. With over 40 million report rows times
  members, members trained on legitimate report rows.
- **Cause:** the fraud rows had no limit, and the limit of the legitimate rows depended on the member count.
- **Fix:** one limit of 1,048,576 rows, which is under a third of a log entry. The report keeps at most that many fraud
  rows, so the filter always has them all. A larger report leaves its legitimate rows out of the filter, and is not
  promoted if members hold its rows.
- **Rejected:** see [trained-row-record.md](../../decisions/trained-row-record.md).
- **Cost:** each member gets about 1.3 bytes per report row, also beyond 400 members: about 135 kB with the runbook's
  table.
  A job of 1,000 members without an ID starts about 1.7 s later.
- **Tests:** `test_member_keeps_no_report_row`, `test_largest_filter_leaves_most_of_a_log_entry_and_of_a_members_spec`,
  `test_shared_table_whose_report_exceeds_the_filter_is_refused`.
