# `enroll` with a wrong clock renewed a revoked key

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. With its clock 2 days behind or 400 days ahead, `enroll` renewed a key that another operator had revoked,
although all replicas ran.

**Cause.** The replicas' certificates were invalid by that clock, and a failed handshake counts as being offline. Expired replicas had the same effect.

**Fix.** The fetch checks a replica's authority, ID and revocation, but not its validity period. Its own certificate has the authority's period.
Both clocks now give a new key.

**Cost.** An expired, unrevoked key at a replica's address counts as that replica in this fetch.

**Test.** `test_replica_outside_its_validity_period_reports_a_revocation` in `tests/cli/test_enroll_fetch_limits.py`.
