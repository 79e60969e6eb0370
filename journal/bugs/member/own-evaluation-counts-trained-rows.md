# A bank's `evaluate` and `compare` counted the rows that it had trained on

- **Found by** a review of the documented limits.
- **Cause.** Neither command read the member's notes.
- **Fix.** If `trained/` is beside a model file, the second result omits the rows of all notes before that version. A model file does not name its ancestors, so other jobs' rows are omitted too.
  A note without IDs is skipped if over 1% of its rows equal another, because leaving out chance matches biases the figures.
- **Test.** `tests/member/test_own_evaluation.py`.
- **Left.** A `TrainedModel` has no path, so Python needs `notes=`. A copy of the model file in another directory has no notes. The result for all rows, and the warning, are unchanged.
- **Cost.** The top-level figures of a table that has wholly trained are now null. `--all-rows` gives the earlier ones.
- **One note of 0.5.0.** An independent model tester upgraded a member after its first job, and `evaluate` still counted 148 of its 3,000 trained rows. Format 1 stores unsorted hashes, and only a merge of two notes sorted them.
  Each note is now merged. The test is `test_only_note_of_format_1_has_unsorted_hashes`.
- **Time.** Merging 128 notes of 300,000 rows took 6.7 s on a loaded machine, and `compare` does that for each model. `--all-rows` reads no note.
