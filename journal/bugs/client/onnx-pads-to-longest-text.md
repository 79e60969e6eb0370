# One long text multiplied the memory of an ONNX call

- **Found by:** an independent model tester.
- **Symptom:** With 5,000 rows, one cell of 4,000 characters raised the peak from 0.23 to 4.0 GiB.
- **Cause:** `Tokenizer` pads every text of a call to the longest.
- **Fix:** The graph hashes texts in groups of up to 48, 192 and 768 characters, and each longer one alone.
- **Rejected:** Cutting texts at the 256 positions that have a hash factor. Padding and trailing zeros beyond them still
  decide the key, and ONNX cannot cut a string.
- **Test:** `test_text_is_padded_only_to_the_length_of_similar_texts` in `tests/client/onnx/test_values.py`.
- **Cost:** Three regular expressions and one `Scan` per call. A graph that was exported earlier must be exported again.
