# `predict` hung if a worker was killed

- **Found by:** An independent model tester.
- **Symptom:** A kill during the write of a result left every process idle. At other times it gave a traceback.
- **Cause:** The workers of `ProcessPoolExecutor` share one result pipe, so a partial message never ends.
- **Fix:** Each worker has a connection of its own, and its end is a `FedaucError`.
- **Test:** `test_killed_process_is_an_error`.
- **Cost:** Not measured.
