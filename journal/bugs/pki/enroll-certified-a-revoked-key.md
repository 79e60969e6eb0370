# `enroll` certified a key that another operator had revoked

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. After another operator's `Cluster.revoke`, a renewal gave the revoked key a valid certificate.

**Cause.** `enroll` knew only the revocations in `consortium/operator`.

**Fix.** For a replica, or a name that the roster or its directory has, the command first asks each replica for its status, and stores what a majority reports.

**Cost.** Such a command took 0.9 to 1.0 s with running or stopped replicas and 3.0 s with paused ones, against 0.7 s for a first enrollment (single runs).

**Test.** `test_enroll_replaces_a_key_that_another_operator_has_revoked` in `tests/cli/test_learned_revocations.py`.

**Still open** if no replica with the revocation responds. `enroll` must work offline, and then none of its inputs has the revocation: `tests/known_issues/test_certificates.py`.
