# A wide warm start discarded basis functions

- **Found by** an independent model tester: with 1,000 numeric columns, a 49th country made a warm start begin 0.12 to 0.15 AUC below its parent.
- **Cause:** the basis count came from the spec's width alone. When it fell, the transfer dropped that function of every column.
- **Fix:** `inherit_basis_counts` stores `min_basis_count` in each inherited feature that would lose one. The count is per column,
  so that many new columns do not take a narrow parent's four functions past the parameter limit.
- **Test:** `test_new_inputs_remove_no_basis_function`. The tester's script now starts at .8615, from a parent of .8616.
- **Cost:** model format 4. An inherited embedding may exceed 2,048 terms; past 262,144 parameters, the warm start is refused.
