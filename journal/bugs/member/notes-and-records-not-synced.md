# A member's notes and records were not synced, and a failed note was lost

**Found by** an independent model tester, on a full disk: the member wrote everything else later, but declined each evaluation of that job. The missing sync was documented.

**Cause.** `save_trained_rows` only logged its error, and neither it nor `SentRecord` called `fsync`.

**Fix.** `TrainedRowNotes` keeps a note in memory until it is synced, uses it there, and is part of the retry every 10 s. Each record is synced before its message is sent.
A member on a full disk still trains from memory, so a restart before the first successful write loses those records. It then declines that job's evaluations.

**Cost.** One `fdatasync` per line, or two to three per round: 0.25 ms each on the development machine (200 calls). Simulated members skip it, because hundreds share one disk.

**Test.** `test_failed_writes_are_retried`, `test_record_is_synced_before_its_message_is_sent`, `test_failed_write_is_repeated_and_leaves_no_incomplete_note`.
