# An older copy of the roster reverted a member's ceilings

**Found by** an independent model tester. After a submission from a scheduler's copy of `consortium/operator`, a member's
fraud weight rose from 0.09 to 0.67 without a message.

**Cause.** The leader committed every unrevoked enrollment that differed from its own.

**Fix.** Each enrollment carries the serials that it supersedes. The log keeps them, and the leader skips an enrollment
with such a serial. The exception is a roster that has superseded the log's current serial, which corrects a log of an earlier release.

**Failed attempt.** The first fix skipped only the serials that the log had replaced. An older enrollment that no submission had
published looked new, because serials are random. Another independent model tester found that it then displaced the current one
for ever: submissions with ceilings of 100, 3,000 and 100 left 3,000.

**Rejected.** A counter or a time per enrollment. A new enrollment into a restored roster, or after a clock jump, would be ignored.

**Tests.** `tests/cli/test_stale_roster.py`, and `test_submission_with_a_stale_roster_keeps_the_newer_ceilings` in `tests/cli/test_revoke.py`.

**Cost.** A submission sends 9 bytes per superseded member certificate, and reads `roster.json` once more. The request and
`MembersEnrolled` have a new optional field. Time was not measured.
