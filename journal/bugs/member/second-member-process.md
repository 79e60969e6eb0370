# A second member process stalled a job

**Found by.** An independent model tester.

**Symptom.** `fedauc member` was started twice on one directory. The job waited for that member, also after the second
process had stopped.

**Cause.** The leader kept one process's key and the helper the other's upload, so their tags never matched. Nothing
locked the directory.

**Fix.** `fedauc member` takes the lock on its directory that a replica takes on its log, except with `--check`. A copy
of the directory on another machine escapes that lock, and is covered by [the request for lost
uploads](../rounds/lost-helper-upload.md).

**Tests.** tests/member/test_member_state.py fails without the fix. The tester's script passes.

**Cost.** A member must have exited before its successor starts.
