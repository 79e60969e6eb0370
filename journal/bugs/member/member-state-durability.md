# Consent and records lost after a full disk, a kill or a concurrent edit

**Found by** an independent model tester. After a full disk in the first job, the pins were never written, and a
restarted member trained on another label. A short write left half a line in the records. A member killed after sending
an update had no record of it. Three concurrent `extend_consent` calls were confirmed, and the file lacked one or two.
`allow --label` before the first job pinned that label as the only one.

**Cause.** State was written once, after the message that depended on it, without a lock and without checking the
written length.

**Fix.** The pins and the history are written before the report, and each record before its message. Failed writes are
retried every 10 s, and a short write is truncated. `modify_consent` holds an `flock` on `member.toml`: `consent.toml`
is replaced by each write, and the running member locks the directory. `allow --label` always adds to `other_labels`. A
member that cannot write still takes part, as the manual promises for a read-only directory.

**Test.** `tests/member/test_member_state.py`.

**Cost.** The first update of a job waits for two to four syncs; not measured. Records have format 3.
