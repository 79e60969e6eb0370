# `enroll` lost or withheld a member's changes

**Found by.** Three independent model testers.

**Symptoms.**

- With a roster from before an automatic renewal, `enroll` said that the member's key was revoked, and created another.
- With a restored roster, a renewal undid the preceding change of ceilings.
- New ceilings reached the log only with `--model`.
- A `--leave-model` that had found no leader could not be repeated.

**Cause.** The roster knew an enrollment only by its certificate. So a change needed a key to certify, and the log's
enrollment stayed "newer" for ever. The options, and not the difference from the log, decided what was published.

**Fix.** The roster (format 4) also records serials without a certificate: those that it has taken from the log, and those of
changes for a member whose current key it lacks. That member keeps its key. `enroll` publishes whenever a member's models
or ceilings differ from the log's. It uses the authority's key for that, so `admin` may be expired.

**Rejected.** Certifying the member's current key, because the log has only its digest.

**Tests.** `MemberSequence` in tests/deployment/test_command_sequences.py runs seeded renewals, changes, revocations and
restores. `test_new_ceilings_reach_the_log_at_once` is in tests/cli/test_enroll.py.
