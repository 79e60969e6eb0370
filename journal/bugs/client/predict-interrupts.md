# `predict` hung after a second Ctrl-C

- **Found by:** An independent model tester.
- **Symptom:** The parent and its workers stayed idle. SIGTERM left a partial temporary file.
- **Cause:** The second signal interrupted the pool's shutdown, and the interpreter then waited for the workers.
- **Fix:** The workers are killed instead of awaited. The command treats SIGTERM like Ctrl-C, and ignores both after the
  first.
- **Test:** `test_signals_end_predict_without_a_partial_file`.
- **Cost:** Not measured.
