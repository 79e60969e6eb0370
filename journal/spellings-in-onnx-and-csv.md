# Spellings that ONNX and the CSV reader misread

- **Found by** a model's review of the documented limits: a padded public value, decomposed hidden text and the code `5.012` beside decimal commas matched no value.
- **Cause:** the graph neither stripped nor composed text. The reader removed the point without knowing the model's values.
- **Fix:** the graph strips spaces with `StringSplit`, lists public values in NFC and NFD, and composes NFD text before it hashes.
  The encoder keeps the point if the spec lists the code only with it.
- **Tests:** `tests/client/test_spelled_values.py`.
- **Cost:** a second table of public lookup values, and about 12,000 compositions in a graph with hidden values. Speed was not measured.
- **Not fixed** (`tests/known_issues/test_reading_and_export.py`):
  - Standard ONNX cannot fold each character, so a public lookup value in mixed case is unknown. Digit groups, exponents and text that is neither NFC nor NFD were not attempted.
  - A second digest for `SS` beside `ß` would make a guessed name 4,096 times likelier instead of 64.
    Trying a hidden code with and without its point would double the chance matches.
  - Parquet declares that its integers are text, and CSV cannot.
  - The manual promises that `predict` skips empty rows and scores a total row, and `Total` is also a merchant.
