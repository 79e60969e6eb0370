# `evaluate --by` joined the versions 1.1 and 1.10

**Found by** an independent model tester of the fix that joins the spellings of a value. Release 0.5.0 gave each version its own segment.

**Cause.** A column that is no feature was keyed as a hashed category, and the key of a number has no trailing zeros.

**Fix.** Without listed values, a number with a fraction keeps its text, as it does when a job lists a feature's categories. So `1.5` and `1.50` are two segments, and `2` and `2.0` are one.

**Test.** `test_version_numbers_of_a_column_that_is_no_feature_stay_distinct`.
