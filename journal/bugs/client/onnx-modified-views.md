# The ONNX check of modified views crashed, and missed a clamp

- **Found by:** an independent model tester.
- **Symptom:** An in-place ReLU between `Linear` and `MaxPool1d` ended in an `IndexError`. With `clamp_(-1, 1)` on a
  view of the inputs, 9,529 of 10,000 exported scores were wrong.
- **Cause:** For 3-D input, `Linear` returns a view of a temporary tensor, which started the reference evaluator, whose
  pooling fails. The compared rows were only between 0 and 1.
- **Fix:** Only a view of an argument counts. 256 normal rows with a standard deviation of 3 are compared too, and an
  exception becomes a refusal.
- **Test:** `tests/client/test_modules.py`.
- **Cost:** Twice the compared rows; time not measured. An omitted operation that affects none of them still passes.
