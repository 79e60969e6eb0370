# An upload delays the effect of a revocation

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** During one submission of 302,000 rows and 40 columns, with 10 Mbit/s between the replicas, an operator stayed admitted for
41 s after `revoke` started, and revoked a replica with a call that began after 15 s. It was refused within 1 s before the log ordered operators' revocations.

**Cause.** The serials take effect only when their entry is applied, and that entry follows all pending chunks.

**Fix.** Open.

**Test.** `tests/known_issues/test_interrupted_uploads.py`.
