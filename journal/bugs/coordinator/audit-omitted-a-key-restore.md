# The audit trail omitted a key restore

**Found by.** An independent model tester.

**Symptom.** A restore repeated one bank's revocation and another's key replacement. The trail showed only the revocation.

**Cause.** Both were in one record, which is one event with one action.

**Fix.** The leader appends revocations and key restores as separate records, for a request and after a forced generation.

**Rejected.** Two events for one record, because the trail is paged by log index.

**Test.** `test_audit_lists_a_key_restore_that_is_published_with_a_revocation` in tests/coordinator/api/test_key_requests.py.
