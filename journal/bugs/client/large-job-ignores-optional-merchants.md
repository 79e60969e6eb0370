# A large job learns nothing from an optional column of many values

- **Found by:** an independent model tester.
- **Symptom:** with `merchant_id` in `features.optional`, the same files gave an AUC of 0.930 with fraud ceilings of 149,940, and 0.850 with 150,000.
  The report said that the model used every column.
- **Cause:** a large job removes the lookup weights because the rules replace them, but an optional column gets no rules. `list_used_columns`
  counted the dense weights of the lookup input, whose values are too small to have an effect.
- **Fix:** a job keeps its lookup weights, or gets new ones in a warm start, if an optional column has a lookup input. That input makes a column
  used only through lookup weights or rules.
- **Rejected:** weights for the optional columns alone. Members of 0.5.0 could not read such a model.
- **Cost:** such a job has the buckets of a small job in all columns, until a cold start without the optional column.
  On `card_window --rows 1200000 --members 30 --seed 21` with an optional `currency`, one run had a test AUC of .9438 and a recall of .348, against .9447 and .366 without the fix.
- **Tests:** `test_job_keeps_lookup_weights_unless_its_rules_can_replace_them`, `test_warm_start_with_an_optional_merchant_gets_lookup_weights`,
  `test_used_columns_are_those_that_change_the_score`.
