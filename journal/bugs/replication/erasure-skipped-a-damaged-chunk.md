# An erasure confirmed a replica that kept a chunk with a damaged first sector

- **Found by:** two independent model testers.
- **Symptom:** exit status 0, while 148 of the entry's 149 blocks stayed until the next scrub.
- **Cause:** the erasure skipped every entry whose unverified first bytes did not look like a chunk.
- **Fix:** it skips only an entry that starts like another known record, or with its own tombstone, and verifies all others.
  Verifying every entry was rejected, because each start would then read the whole erased part of the log on the event loop.
- **Cost:** the records of generations and the empty entries are verified too.
- **Test:** `test_erasure_confirms_no_chunk_record_that_damage_hides`.
