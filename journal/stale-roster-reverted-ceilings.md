# An older copy of the roster reverted a member's ceilings

**Found by** an independent model tester. After a submission from a scheduler's copy of `consortium/operator`, a member's
fraud weight rose from 0.09 to 0.67 without a message.

**Cause.** The leader committed every unrevoked enrollment that differed from its own.

**Fix.** It skips a serial that the log has already replaced.

**Test.** `test_submission_with_a_stale_roster_keeps_the_newer_ceilings` in `tests/cli/test_revoke.py`.

**Still open.** An older enrollment that no submission has published looks new, because serials are random
(`tests/known_issues/test_certificates.py`). Untried: send the superseded serials with each enrollment.

**Cost.** One pass over the members' serials per submission; not measured.
