# A quantity for few integers in Parquet text reveals hidden values

- **Found by:** an independent model tester, in the [fix for their order](../client/integers-as-parquet-text.md).
- **Symptom:** All 20 account numbers of a text column, with 1 or 12 rows each, were in a member's model file.
  A table with 700 columns of four text codes was refused for 2,108 inputs. Release 0.3.0 has neither bug.
  With ten columns of 25 unordered codes and 60 fraud rows, the quantities lowered the mean AUC of six data sets from 0.773 to 0.747.
- **Cause:** `may_be_quantity` also accepted 32 or fewer values, and `_fit_numeric` makes each of at most 29 a knot. Rounding keeps an integer
  that is less than 40 from its neighbour. Quantities are not dropped at `MAX_INPUT_WIDTH`.
- **Fix:** That change is undone.
- **Test:** `tests/data/fitting/test_categories.py`.
- **Cost:** Such a column has no order again, unless `features.numeric` lists it.
- **Second undone attempt:** Inferring Parquet text like CSV text takes one line less, and gives both formats one feature. But the column's knots then
  hold values that were hidden, so `test_knots_contain_no_hidden_value` failed.
