# The remaining data-side expected failures

Twenty-three expected failures concerned tables, features, promotion and warm starts. All AUCs here are recorded ones of in-process jobs.

## Integers that Parquet stores as text

Such a column is a category. With at most 32 values it had no order, so an unseen value scored as unknown.
[Two earlier attempts](../bugs/data/few-text-codes-as-quantities.md) failed: reading it as CSV loses 0.2 AUC on codes, and a full numeric input listed hidden values.

Now it also gets one linear input, between its rounded extremes. The tables have ten columns of 25 values and about 300 fraud rows at the members.
The values' effects are random (*codes*) or linear (*counts*). Cells are means of five seeds.

| The line's outputs | Seeds | Codes | Counts |
|---|---|---|---|
| No line | 901 to 905 | .7860 | .7959 |
| -1 to 1 | The same | .7744 | .8271 |
| **-0.25 to 0.25** | The same | .7896 | .8094 |
| No line | 911 to 915, unused | .7865 | .7904 |
| **-0.25 to 0.25** | The same | .7875 | .8040 |

**Wrong guess:** one more input without basis functions would be free. At full scale it cost codes .012, probably because it outweighs the sparse indicators.

The two formats still give different features, by decision. A Parquet string is a declared type, and CSV has none.

## Customers under an unknown name

Values cannot show whether a column holds persons. But a held-out table is a sample, so a customer has few rows in it.

| Option | Result |
|---|---|
| Buckets only for declared columns and for names of businesses | Rejected without a run. Seven columns of `card_window` would need a declaration |
| The values with 50 rows must cover half of the column | No column of 14 tables fails, but a column of `Guest` and customers passes too |
| **The hidden values with 10 rows must cover half of the hidden rows** | Chosen, for over 32 hidden values. Of those tables, only `company` in hotels loses its buckets. That table's AUC went from .9477 to .9480 (seeds 911 to 915) |

The cost falls on a business with a long tail, an unknown name and a small table. The job prints a warning, and `features.categorical` restores its weights.

## Squares in very wide tables

Above 1,466 inputs, the squares of the last columns did not fit. [A higher limit was rejected](warm-starts-and-model-limits.md). Now the default network narrows, to 28 units and heads of 14 at 2,048 columns.

| 2,048 columns, seeds 911 and 912 | 40 units, 885 squares | 28 units, all squares |
|---|---|---|
| Six last columns differ in their variance | .840, .832 | .909, .901 |
| Four patterns of shifted means | .874, .874 | .877, .864 |

## Tests

| Former expected failure | Outcome |
|---|---|
| `test_unseen_integers_keep_their_order_among_few_parquet_texts` (3) | Fixed: `test_unseen_integers_in_parquet_text_keep_their_order` |
| `test_integers_as_text_give_one_feature_in_both_formats` | Not fixed, but decided against. `test_integers_declared_numeric_give_one_feature_in_both_formats` needs the declaration |
| `test_customers_under_an_unknown_column_name_get_no_weights` | Fixed for customers with under 10 held-out rows: `test_customers_under_an_unknown_name_get_no_weights` |
| `test_table_of_2048_numeric_columns_has_all_squares` | Fixed for the default network: `test_default_network_has_the_square_of_every_column` |
| `test_first_table_of_repeated_rows_is_a_fault` (2) | Fixed. The counts of all distinct rows then have a common divisor, which bursts never cause |
| `test_fixed_layout_of_a_module_keeps_the_weights_of_the_values_that_it_hides` | The job starts cold, or fails with the remedy: `test_module_that_would_lose_its_rare_values_starts_cold`. It replaces `test_warm_start_removes_rare_texts_without_moving_other_values`, whose code is deleted |
| `test_negated_or_inverted_day_is_left_out_without_ranges` (2) | A detection rate of `member_faults`: a finding in all seeds, and mostly no fault. `test_gross_change_is_a_finding_until_it_is_repaired` asserts the finding |
| `test_fall_of_the_members_auc_by_0_015_on_2000_scores_prevents_a_promotion` | A detection rate of `member_auc_falls`: 29% |
| `test_every_rare_value_has_its_own_weight` | [Impossible](../bugs/data/value-privacy-limits.md), and in the fault model. An independent model tester checked the argument |
| `test_upgrade_removes_the_rare_values_that_0_2_0_logged` | Open. That tester refuted the argument that it is impossible: a rewritten job record with digests would give the same scores |
| Three of `test_rare_values.py`, three of `test_warm_starts.py`, two of `test_promotion.py`, and `test_report_filter.py` | Open |

Two tests of many categories now have at least 10 rows per value. `test_redacted_column_that_is_filled_later_is_not_listed` expects no weights for 500 addresses of 8 rows.

**Failed:** a column that becomes public kept its buckets, which keeps all scores. But `features.public` is the remedy for an export with standard ONNX operators, which cannot hash.
**Not built:** members could refuse a filter whose prefixes are too long. That passes the test of the forged filter, but two jobs whose filters differ by one row reveal as much.
