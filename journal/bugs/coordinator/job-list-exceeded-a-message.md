# The list of jobs outgrew a message, and daily commands failed for good

- **Found by:** an independent model tester.
- **Symptom:** after 135 jobs with 3,000 ignored columns, `job list`, `job status` and `job submit --request-id` failed after 30 s.
- **Cause:** all jobs came in one response of over 32 MiB, and so did the audit trail.
- **Fix:** both come in pages of about 4 MiB, through the function that already paged the log's records. The leader looks up a request
  ID itself. A client of 0.5.0 names no page, and gets the whole list as before.
- **Cost:** one more request per listing. A list of several pages is not one snapshot.
- **The same mistake elsewhere:** a list of every message, with its size at the stated limits, found two more. An answer had 64 versions whatever their
  findings, and a status or report had every member's whole reason. Versions now come in pages too, and with over 1,000 reasons each is shortened.
  The list assumes ten keys per member, and a job's record or version of a whole entry. A report or status of a job with that record and 20,000 members is not covered.
- **Tests:** `test_jobs_and_audit_events_arrive_in_pages`, `test_versions_with_many_findings_arrive_in_pages` and `tests/protocol/test_message_limits.py`.
