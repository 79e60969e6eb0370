# A version after a revocation held the revoked member's update

**Found by** two independent model testers. The member had 25% of the fraud weight, and completed a quorum that the others lacked.

**Cause.** A revocation changed the open round's member count, but kept its updates and its quorum decision.

**Fix.** Proposing a revocation or an enrollment ends the epoch, and the next starts once that record is applied.

A revoked member with a new certificate also sent updates that no quorum counted. It now waits for its enrollment.

**Tests.** `tests/rounds/policy/test_admission.py`.

**Cost.** One round is repeated per such record during a job.
