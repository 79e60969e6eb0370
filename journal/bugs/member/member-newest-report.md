# The job report kept a member's eighth report

**Found by** an independent model tester. A member that repaired its files after nine retries trained, but the report
showed an old fault and digest.

**Cause.** The leader dropped every message after the eighth.

**Fix.** The bound stays, but the last two records are reserved for the newest message: before a version with the
member's update, and before the job's end.

**Test.** `test_newest_report_is_recorded_after_any_number_of_retries`.

**Cost.** While a member keeps declining, the running job's report shows its sixth message.
