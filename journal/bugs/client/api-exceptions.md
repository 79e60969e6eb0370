# Ordinary calls raised exceptions other than `FedaucError`

- **Found by:** An independent model tester.
- **Symptom:** A missing job file, an unwritable output, a colon in a relative output path, a NumPy integer as a
  version, and a dictionary of string views.
- **Cause:** `OSError` was not wrapped, Arrow parsed the path as a URI, and neither MessagePack nor Arrow's `take`
  supports those types.
- **Fix:** `FileAccessError` is both an `OSError` and a `FedaucError`. The writer gets an open file, and the two types
  are converted.
- **Test:** `tests/client/test_file_errors.py`.
- **Cost:** A handler for a subclass such as `FileNotFoundError` must test `errno` instead.
