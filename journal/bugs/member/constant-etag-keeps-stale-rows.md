# A constant ETag kept the rows of a replaced object

- **Found by:** an independent model tester.
- **Symptom:** A member trained on 500 fraud rows, although the object now had 800, a new size and a new time.
- **Cause:** The cache let an equal checksum overrule a changed revision. That is right for a checksum that the member
  computes, but an ETag is a claim of the store.
- **Fix:** A changed revision always reads an object again. An ETag that is absent, has under six distinct characters or
  is the MD5 of nothing is replaced by a checksum of the content, because the notes of trained files use checksums too.
- **Rejected:** Adding the time to the checksum. A daily export of unchanged files would then look new, and stored notes
  would no longer match.
- **Test:** `test_replaced_object_is_read_again_whatever_its_etag` and the test after it, in
  `tests/data/storage/test_source_contract.py`.
- **Cost:** An object that is uploaded again unchanged is downloaded again.

## A constant ETag that looks like a digest

Evaluations and the data checks still took all such objects for one file. An ETag is no longer the checksum if the listing's first eight objects all have it, and their contents differ.
That takes one or two more HEAD requests per listing that needs a checksum. Verifying every ETag was rejected, because a bucket with SSE-KMS would then be downloaded for each evaluation.
The test is `test_different_objects_with_one_etag_have_different_checksums`.

**A source of one object keeps its ETag.** The first fix verified that too, and took a checksum of the content if the ETag was no MD5. An independent model tester found that this holds for every object with SSE-KMS.
Its checksum became the ETag once a second object was added, so the notes no longer had the trained file, and an evaluation counted its unsampled rows. The object was also read twice for each checksum.
The test is `test_encrypted_object_keeps_its_checksum_when_another_is_added`. A replaced only object under a constant ETag is an expected failure again, in `tests/known_issues/test_object_stores.py`. Its member counts no rows, and says so. Another tester confirmed that it is as strict as the case that it replaced.

## Equal objects filled the sample

An independent model tester put eight empty marker objects, or eight forbidden ones, before a source's three files, behind a proxy with a constant ETag. The sample then showed no two contents,
so the ETag was each file's checksum. On a cluster, the evaluation of a fourth file failed with `0 fraud and 0 legitimate rows`. Without the markers, it counted that file.
The [fix for forbidden objects](forbidden-object-beside-a-source.md) had caused that.

The sample now has the source's own objects, and first one of each size. So a source of several objects also reads none outside itself. A source of one object keeps the listing's sample.
The test is `test_equal_objects_at_the_start_of_a_listing_hide_no_constant_etag`, and both cases pass on a cluster. The fix adds no request. Another tester repeated both.
