# A module that amplifies rounding was refused for mixing rows

- **Found by:** an independent model tester of the [fix for mixed rows](module-mixed-rows.md).
- **Symptom:** a job refused three layers of `sin(30 * Linear(x))` at 40 and 300 inputs, although their rows are independent.
- **Cause:** a matrix product rounds differently for one row and for 16. With the probe's weights, the module amplified that beyond 0.001.
- **Fix:** the tolerance also includes the largest change of a score when each input changes by 2 parts in a million.
- **Limits:** the check still misses a module that mixes only batches of over 16 rows, or whose mixing is inactive at the probe's
  weights. It refuses one that cannot score a single row, as after a `squeeze()` without a dimension.
- **Test:** `test_job_accepts_a_module_that_amplifies_rounding_errors`.
