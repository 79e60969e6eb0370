# An upload delays the effect of a revocation

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** During one submission of 302,000 rows and 40 columns, with 10 Mbit/s between the replicas, an operator stayed admitted for
41 s after `revoke` started, and revoked a replica with a call that began after 15 s. It was refused within 1 s before the log ordered operators' revocations.

**Cause.** The serials take effect only when their entry is applied, and that entry follows all pending chunks.

**Fix.** The leader merges a majority's lists, and then checks the operator and adds the serials to its own list in one step. The list does not
share the log's connection. The operator is now refused after 1.1 s, and cannot revoke the replica. The confirmation still waits for the entry: 44 s.

**Cost.** Two operators can [revoke each other across a failover](operators-revoke-each-other.md).

**Test.** `tests/coordinator/api/test_uploads.py`. The expected failure had replaced the revocation list with a mock, so the test now uses the real one.
