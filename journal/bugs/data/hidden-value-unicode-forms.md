# A hidden value in a Unicode form of another length got another bucket

> Superseded in whole or in part by [One interface for every kind of round](../../decisions/round-kinds.md).

- **Found by:** an independent model tester.
- **Symptom:** With merchants in half-width katakana, all 20,000 scores differed, and the AUC fell from 0.962 to 0.904.
- **Cause:** The key was composed in NFC, and then mapped one character to one. So `ｶﾞ` stayed two characters, and `㈱` one.
- **Fix:** A feature's `key_form` normalizes the key to NFKC or NFKD, also in ONNX. A fit takes the first of them that
  changes the hashes of at most 1% of [each class](key-form-changed-earlier-scores.md). The old key of half-width katakana is
  its NFKD. So stored models keep their scores, and 0.5.0 may ignore the field. For that reason, the model file's
  format version stays 5. Two members of 0.5.0 trained, stored and evaluated such a model beside a newer one.
- **Rejected, by reasoning:** NFKC in every job. If members of 0.5.0 declined the field, they would miss nearly every job.
  If they ignored it, a consortium with only half-width files would train buckets that no newer release reads.
- **Still open:** A table for which neither form keeps the hashes, such as one with `㈱` in most names.
- **Cost:** The ONNX graph of one hidden column has 550 KB with NFKC and 817 KB with NFKD, where it had 474 KB. A member
  of 0.5.0 still uses the old buckets for other forms. Without an `id_column`, it then misses those rows in the report filter.
- **Test:** `tests/data/features/test_key_forms.py`, `tests/client/onnx/test_values.py` and
  `tests/upgrade/test_member_messages.py`.

## Why the rest stays open

- **A table with both `㈱山田` and `(株)山田` has no fix** while members of 0.5.0 train. They give the two cells different buckets, so a key that joins them contradicts those members in one of the two.
- **A table with only `㈱`** could compose `(株)` back to that character. That was rejected without a run: the spec would list characters of hidden names, and ONNX would need a replacement of substrings.
