# `verify` passes with a destroyed key or revocation list (no bug)

**Suspected by** an independent model tester.

`verify` promises to check the log, and a restore replaces the backup's key, certificate and `revocations.json`. On real processes, a backup
with a zeroed `key.pem` and `revocations.json` passed. The documented restore from it elected a leader, which still refused a revoked operator.
