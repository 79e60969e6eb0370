# A bank's `evaluate` and `compare` counted the rows that it had trained on

- **Found by** a review of the documented limits.
- **Cause.** Neither command read the member's notes.
- **Fix.** If `trained/` is beside a model file, the second result omits the rows of all notes before that version. A model file does not name its ancestors, so other jobs' rows are omitted too.
  A note without IDs is skipped if over 1% of its rows equal another, because leaving out chance matches biases the figures.
- **Test.** `tests/member/test_own_evaluation.py`.
- **Left.** A `TrainedModel` has no path, so Python needs `notes=`. A copy of the model file in another directory has no notes. The result for all rows, and the warning, are unchanged.
- **Cost.** The top-level figures of a table that has wholly trained are now null. `--all-rows` gives the earlier ones.
