# A member's model file revealed held-out rows

- **Found by:** an independent tester of [row-identifiers.md](row-identifiers.md).
- **Symptom:** from its `model.safetensors` alone, a member decoded 64 fraud rows of a table of 8 numeric columns, to three digits. It also
  recovered 256 serial IDs and 256 timestamps, and linked such a pair to a fraud digest. That took under a minute.
- **Cause:** a key covers the fewest columns that identify a row, so enumeration inverts its 40-bit digest. The keys of one row have the same
  index. The tags of an ID and a timestamp have 32 bits together, but depend on only 24 unknown ones.
- **Fix:** the leader removes keys, tags and identifiers from the model that it sends to members. Digests of whole rows remain, so
  `evaluate` still recognizes the table. Jobs read the complete model from the log.
- **Not built:** a secret key for the digests, or their removal from exported files. Either would let `evaluate` measure an exported
  model on trained rows whose values have changed.
- **Test:** `tests/member/test_model_privacy.py`.
- **Cost:** a member's file differs from the exported one. It detects no changed values, and treats every table as one without IDs and timestamps.
- **Open:** the exported file keeps all digests, whole rows of few values can be enumerated (`tests/known_issues/test_lineage_privacy.py`),
  and a model of 0.3.0 keeps its sketches, without which it would halve every table.
