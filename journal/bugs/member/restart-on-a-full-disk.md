# A restart on a full disk lost a member's records and pins

- **Found by** an independent model tester. [The earlier fix](notes-and-records-not-synced.md) left it open.
- **Symptom.** A member trained while its disk was full, and restarted before space was freed. It had no record of the updates that it had sent. If that was its first job, the next job could pin another label and other columns.
- **Cause.** Unwritten lines and pins were only in memory.
- **Fix.** A member allocates two files under `reserve/` when it starts. What it cannot write goes there, in place and with a checksum, before the message is sent. The next start reads them, and skips lines that the job's file already has.
- **Rejected.** Declining the job would break the promise that such a member continues. Deleting a ballast file frees blocks that the program which filled the disk takes first.
- **Left.** The reserve has about 20,000 records. A read-only directory has none, and a copy-on-write file system can need new blocks for a second write. The data history and the note of trained rows are not reserved:
  without them, the next job's findings are all new, and the member declines that job's evaluations.
- **Cost.** 4.25 MiB per member and model. Simulated members have no reserve. The tests inject the failed writes. On a full tmpfs, a member process that was killed twice kept its pins and the records of all 40 updates.
- **Tests.** `tests/member/test_reserve.py`, `test_pins_of_a_job_on_a_full_disk_outlast_a_restart`.

## A read-only directory

A record that neither its file nor the reserve takes is now logged whole (`test_record_that_no_file_can_take_is_logged`). The files cannot have it after a restart: a member that may write nowhere has no state that outlasts it.
The temporary directory was rejected, because the shipped unit and a container both clear it at a restart, and other users can write there. Declining would stop members that trained under 0.5.0. `state_directory` is the way to run from a read-only directory.
