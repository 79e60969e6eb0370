# A model with a collapsed recall was promoted on too few compared rows

- **Found by:** an independent model tester.
- **Symptom:** after a change of the split rule, 7,500 legitimate or 10 fraud rows were new to both models. A model with
  a recall of 0.28 at 0.1% replaced one with 0.73.
- **Cause:** rule 1 counted all report rows, also those without the promoted model's score, and rule 2 skipped a rate
  with under 8 false positives.
- **Fix:** rule 1 counts the compared rows, and requires every compared rate for which the promoted model has a
  threshold. If the rows that are new to both models fail that, or lose a rate that the report has, trained rows are
  compared too, [legitimate ones first](trained-fraud-rows-refuse-changed-rule.md). That can only favor the promoted model. Both of the tester's jobs are now refused for their recall.
- **Rejected:** refusing whenever too few rows remain. A better model can still win against the upper bound, and a
  changed split rule would always need an operator.
- **Cost:** on a small table, the first job after a change of the rule competes with a model that has trained on some of
  the rows.
- **Tests:** `test_models_are_compared_on_all_report_rows_if_too_few_are_new_to_both`,
  `test_table_without_the_rows_for_a_recorded_recall_is_refused`. The live test of a changed rule now has 4,000
  legitimate rows instead of 2,000, because its 500 compared ones gave no recall at 1%.
