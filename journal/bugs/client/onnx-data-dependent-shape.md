# ONNX export kept one branch of a test on a data-dependent shape

- **Found by:** an independent model tester.
- **Symptom:** With `if rows[mask].shape[0] == 0`, the export succeeded, and 3,071 of 10,000 scores differed from
  `predict`.
- **Cause:** A regression of [the trace checks](onnx-trace-checks.md), which took every shape for a function of the row
  count.
- **Fix:** Boolean indexing, `nonzero`, `unique` and similar functions count as reading values.
- **Test:** `tests/client/test_modules.py`.
- **Cost:** A module that uses one of them is also refused for Python arithmetic on a constant size.
