# A member with 2^32 rows joined a job and sent nothing

- **Found by:** an independent model tester.
- **Symptom:** with 4.35 billion legitimate rows, the member's last log line was `joined job`, and the job waited.
- **Cause:** an update's header has 32 bits per row count. The error of packing it ended a task whose result nobody read.
- **Fix:** a member declares at most 2^32 - 1 rows of a class. Any error while it masks or sends an update now declines the job with its
  reason, as an error of the computation does.
- **Cost:** a member with more rows has the weight of that many. A wider header would need a new payload format at every bank.
- **Tests:** `test_update_of_any_row_count_within_the_ceilings_is_encoded`, `test_member_declines_if_it_cannot_send_its_first_update`.
