# A torn line of a member's record made the next line unreadable

- **Found by:** an independent model tester, first by reading. It then arose by itself on ext4 with `data=writeback`, in one of about 30 power losses.
- **Symptom:** the file ended with 156 NUL bytes in place of an unsynced line. The restarted member appended its report to them, so no
  JSON Lines reader found that sent message.
- **Cause:** `SentRecord._write_line` undid only its own failed writes, and never looked at the end that an earlier process had left.
- **Fix:** before its first line in a file, a process truncates whatever follows the last newline. That part was never synced, so its
  message was not sent, or the reserve still has the line.
- **Rejected:** starting with a newline deletes nothing, but leaves a line at which strict readers stop.
- **What remains:** a file that the member never continues keeps its torn last line.
- **Test:** `test_records_are_whole_after_a_power_loss_has_torn_the_unsynced_line` in `tests/member/test_member_state.py`.
- **Cost:** one read of the job's file per process and job.
