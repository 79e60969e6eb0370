# A warm start that inherits a module is not promoted

- **Found by:** an independent model tester.
- **Symptom:** a warm start from a PyTorch module, without a `[model]` table, trained to its end and was not promoted.
- **Cause:** `job submit` imports only a module that the job file names, so it cannot score the promoted model.
- **Not fixed:** importing the inherited name would let the cluster choose the code that runs on the operator's machine. A refusal at submission would break a use that the manual of 0.5.0
  allows: to inherit `[model]`, and then run `fedauc promote`. `job check` already reports the failed comparison.
- **Test:** the expected failure `test_warm_start_with_an_inherited_module_is_compared_with_its_parent`.
