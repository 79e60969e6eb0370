# Two kinds of warm start still published rare texts

- **Found by** an independent model tester: a PyTorch warm start from a 0.2.0 parent sent 200 of 200 rare names to every member.
  Reading the same code showed that any model kept its parent's texts in a column named like `customer_name`.
- **Cause:** a module's spec was reused unchanged, also when `features.public` changed. The values of a column of identifiers are not counted,
  so its limit for rare values was 0 rows.
- **Fix:** `update_hidden_values` hides or lists each value at its index, and a placeholder fills an index that has no value left. The limit is always above 0.
- **Tests:** `test_warm_start_hides_and_lists_values_without_moving_them`, `test_warm_start_hides_a_parents_texts_in_a_column_of_personal_names`.
- **Cost:** these models now have the chance matches of digests.
