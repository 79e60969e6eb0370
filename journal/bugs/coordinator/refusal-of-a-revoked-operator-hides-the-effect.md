# A call of a revoked operator is refused after it took effect

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** An operator was revoked while it promoted versions. In 3 of 6 trials, the call that failed with "the
certificate is revoked" had promoted its version.

**Cause.** The revocation closes the connection before the response, and the retry is refused. `call_conditionally` and
`AsyncCluster.revoke` state an unknown outcome only for `UnavailableError`.

**Fix.** Both use `is_outcome_unknown`: a refusal of the client's certificate or protocol says nothing about an earlier copy of the
request. The error keeps its type, and states the unknown outcome.

**Test.** `tests/coordinator/api/test_operator_api.py`.
