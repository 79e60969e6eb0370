# A forbidden object beside an S3 source made its member decline every job

- **Found by:** an independent model tester of the [fix for constant ETags](constant-etag-keeps-stale-rows.md), which caused it.
- **Symptom:** the credentials could list `_audit/export.log` below a source's prefix, but not read it. On a cluster, the member declined the job and the evaluation with
  `a request to the store failed`. A copy of another member's only multipart object in `_backup/` changed that object's checksum, so the evaluation read the trained file as new.
- **Cause:** the sample of ETags has the listing's first objects, also those outside the source. It ignored an `OSError`, but a refusal is a `StorageError`.
  And equal ETags counted as a constant, although equal contents explain them.
- **Fix:** the sample skips unreadable objects. An ETag is a constant only if two objects with it differ in content. That replaces the comparison with each object's MD5.
- **Left:** if a store with a constant ETag fails just during the sample, that listing uses the ETag.
- **Cost:** if all sampled objects have one ETag, a listing that needs a checksum downloads two to eight of them, also those outside the source.
- **Test:** `test_copy_outside_the_source_changes_no_checksum`. Its three cases fail without the fix.
