# Spellings that ONNX and the CSV reader misread

- **Found by** a model's review of the documented limits: a padded public value, decomposed hidden text and the code `5.012` beside decimal commas matched no value.
- **Cause:** the graph neither stripped nor composed text. The reader removed the point without knowing the model's values.
- **Fix:** the graph strips spaces with `StringSplit`, lists public values in NFC and NFD, and composes NFD text before it hashes.
  The encoder keeps the point if the spec lists the code only with it.
- **Tests:** `tests/client/scoring/test_prediction_input.py`.
- **Cost:** a second table of public lookup values, and about 12,000 compositions in a graph with hidden values. Speed was not measured.
- **Later fixes:**
  - The graph rewrites an integer with digit groups or an exponent to its digits, in a branch that runs only if a cell has one.
  - It lowers ASCII letters before it looks up a public value. `StringNormalizer` needs an installed locale for other letters, so it uses `C`.
  - The spec marks a column that has hidden codes such as `5.012`. Only there is the point tried, so other columns get no more
    chance matches. This publishes one bit per column. An older model gets the mark in a warm start.
  - Over 32 distinct integers beside a lone `.` are an error that names the cell (`tests/data/csv/test_writer_dialects.py`). Reading `.`
    as missing was rejected: stored splits hash it as text, so its rows would move between reference and report rows.
  - Their cost was below the noise of a loaded machine: 2,000 rows of two lookup columns took 8.0 to 13.3 ms, against 10.6 to 18.2 ms
    before (three alternating runs, hidden and public).
- **Not fixed** (`tests/known_issues/test_reading_and_export.py`):
  - Text that is neither NFC nor NFD was not attempted. Letters outside ASCII and leading punctuation were [fixed later](onnx-decimal-lookup-codes.md).
  - Parquet declares that its integers are text, and CSV cannot.
  - The manual promises that `predict` skips empty rows and scores a total row, and `Total` is also a merchant.
