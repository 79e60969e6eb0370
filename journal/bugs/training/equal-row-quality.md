# Costs of equal rows

> Superseded in whole or in part by [Equal rows count as transactions](../../decisions/transactions-as-the-privacy-unit.md).

All jobs are honest and have default settings. `tests/known_issues/test_equal_row_quality.py` has one test for each open case.
"Before" means before [fixed prices stayed exact](rounded-frequent-rows.md#fixed-prices).

## The holder of a categorical burst is excluded

- **Found by** an independent model tester.
- **Symptom.** The table has six categorical columns, and one or two members have 3,400 copies of a fraud row. In `fedauc simulate`, two of four jobs excluded such a member; none did before.
  The AUC changed by -.019 to +.022.
- **Probable cause.** A table without continuous inputs now has the frequent rows' term, and the reference lacks the burst, so screening sees an outlier.

## Relabelled rows count as coarse columns

- **Found by** an independent model tester.
- **Symptom.** The table has eight continuous columns. Each fraud row also occurs with label 0, and members repeat their fraud rows 30 times.
  In `fedauc simulate`, two seeds give an AUC of .655 and .636, against .676 and .662 before.
- **Cause.** `compute_class_overlap` is 1, so the copies lower the input noise and dropout.
- **Fix.** The overlap is 0 if the step rows have a continuous input. `tests/training/quality/test_relabelled_rows.py` shows it. The two jobs now reach .685 and .662.
- **Cost.** A table with over 256 fixed prices keeps the higher input noise. So does one with 3% of other amounts, which has .803 instead of .808.

## Hundreds of fixed prices

- **Found by** an independent model tester.
- **Symptom.** With 250 prices, three jobs reach .676, .690 and .666, against .682, .689 and .722 before. Two jobs of 0.3.0 reach .40 and .66.
- **Cause.** Not traced.

## Frequent rows in one grid cell

- **Found by** a developer.
- **Symptom.** A fifth of each class is one row, and the two rows differ by 0.3 in each continuous column. In one process, the AUC is .713, against .827 with `sum_noise = 0`.
- **Cause.** Both rows have the same quantized row. [Random points of the cell](rounded-frequent-rows.md#fixed-prices) were no fix.
