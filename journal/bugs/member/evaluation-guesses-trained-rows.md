# An evaluation guessed which rows had trained

**Found by** independent model testers and a model's design review, in five forms. Equal fraud rows, or one trial on coarse columns, made all trained rows count: 900 fraud rows for 300.
An old job without an ID made no row count. Rows with an empty ID, a missed warm start with a new category, and a new directory after a revocation each counted trained rows.

**Cause.** A note did not say what its hashes were, and all notes were merged. Their largest share of copies decided whether matches were chance. Value hashes depended on the job's encoding.
The leader required a note only from the members of the version's own job.

**Fix.** `member/trained_rows.py` states one invariant; [the decision](../../decisions/member-evaluation.md#trained-rows) has the options. A note of format 2 names its key, and has hashes of IDs and of cells.
The leader sends the version's ancestry, and requires the note of the newest ancestor in which a member may have trained. Format 1 is read, and a member declines if it cannot compare such a note.

**Scripts.** A job may no longer add an `id_column` without consent, so the three cases that do so ran with `fedauc allow --column` added. They and the unchanged ones pass.

**Cost.** A note with IDs has 16 bytes per sampled row instead of 8. A file is hashed once while it is cached. For 295,640 rows of `card_window`, that took 0.95 to 1.0 of the first job's 5.7 to 6.6 CPU-seconds of loading, and 0.02 in the next job (three runs).
Without an ID, new rows that equal a trained row are left out. That was 0 of 20,006 rows of `bank_pilot` and 0 of 13,351 of `card_window` (the last thirtieth of up to 40 members), but all rows of a table with 24 distinct ones.

**Test.** `tests/member/test_trained_rows.py`, and `test_random_history_gives_the_figures_of_the_untrained_rows`.
