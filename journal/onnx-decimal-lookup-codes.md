# ONNX loses the lookup weights of codes from a decimal column

- **Found by:** an independent model tester.
- **Symptom:** With `mcc` as `DECIMAL(38,10)`, cast to text for the graph, 3,088 of 30,000 scores differed from `predict`,
  by up to 3.0. The job had no `features.public`. In 0.3.0, 29,378 differed.
- **Cause:** A frequent code without an indicator is a listed lookup value, which the graph matches with at most two decimal
  zeros. [The earlier fix](onnx-code-decimals.md) covered only the code's quantity, whose pattern also lacks `0E-10`.
- **Fix:** None yet.
- **Test:** `tests/known_issues/test_onnx_agreement.py`.
