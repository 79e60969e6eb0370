# A replica stopped when its log directory was deleted

**Found by** a model developer, in a fault campaign on real processes: after 1 of 10 runs of `rm -rf` on a running
replica's log, that replica exited with status 1 and left no directory. Its output was not kept.

**Cause.** `rm` deletes the files first, so the replica reopens the log while the directory still exists. If the directory
vanished between `mkdir` and its lock, the error counted as a failed disk. The test shows this path with the same
symptoms; that the campaign took it is an inference.

**Fix.** The replica reopens the log once more, as it does when the directory vanishes at any later step.

**Test.** `test_log_directory_vanishes_while_it_is_reopened` in tests/replication/test_damaged_files.py deletes it before
each of the first eight system calls. Two cases fail without the fix.

**Cost.** None.
