# `fedauc evaluate` counted a transaction with a chargeback as both classes

**Found by** a model tester that followed the runbook. At a fraud rate of 0.1%, it reported 0.170% false positives for 0.109%.

**Cause.** Only members merged the rows of one ID.

**Fix.** `evaluate` and `compare` call the members' `select_distinct_rows` if the table has the model's `id_column`, and report `merged_row_count`.

**Cost.** Both hash each ID once more. On a held-out table that repeats IDs, their figures can differ from the recorded ones.

**Test.** `test_rows_of_one_id_count_once_and_as_fraud` in `tests/client/scoring/test_evaluated_columns.py`.
