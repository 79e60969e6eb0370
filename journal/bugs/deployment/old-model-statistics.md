# A model of 0.2.0 gave no warning for a negated column

- **Found by:** a [code review](../../decisions/code-review.md).
- **Symptom:** with such a model, `predict` scored a negated column, or one of -999, without a warning.
- **Cause:** 0.2.0 stored a column's median and magnitudes, but no signed quantiles.
- **Fix:** a fitted feature's knots map values to normal scores, so they give rough quantiles. These are used only if the central ones
  enclose the stored median, because a declared feature may have any outputs.
- **Test:** `tests/upgrade/test_old_statistics.py`, also with a file that 0.2.0 wrote.
- **Cost:** none for later models. A column whose knots disagree with its median still gets no such warning.
- **Open:** `evaluate` and `compare` leave out half of any table for such a model. Its statistics could identify the exact first table of its
  lineage, but neither a window that overlaps it nor a warm start's table. Using them would measure trained rows, so that was not built.
