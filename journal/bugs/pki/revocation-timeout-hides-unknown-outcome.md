# A revocation's timeout does not say that its outcome is unknown

**Found by** an independent model tester.

**Symptom.** The replicas' answers were lost during `Cluster.revoke`. It raised "no leader answered within 30 s", and the member
was revoked. A link that was cut in both directions gave the same error, and no revocation.

**Cause.** Only `call_conditionally` adds "the request's outcome is unknown", and neither `RefuseSerials` nor `Revoke` is a
`ConditionalRequest`. `fedauc revoke` adds its own "not confirmed".

**Fix.** Every timeout of `AsyncCluster.revoke` says so. No cost.

**Test.** `tests/cli/test_main.py`.
