# A cold start with over 1,024 numeric columns missed differences in variance

- **Found by** an independent model tester.
- **Symptom.** On 1,400 normal columns, of which one differs in its mean and three in their variance, `simulate` reached an AUC of .763.
- **Cause.** `compute_basis_count` limits an embedding to 2,048 terms, which left no square. Stored models depend on that function.
- **Fix.** For a cold start, `add_square_terms` sets `min_basis_count = 1` on as many columns as the job's `[model]` leaves parameters for.
  It reserves 128 terms for the inputs that warm starts add. The same job now reaches .866; each figure is one run.
- **Test.** `tests/client/jobs/test_submission.py`.
- **Cost.** Such a model has up to twice the parameters, and its first four rounds test twice the terms. The job took 17.5 s, against 21.4 s.
  A warm start that takes the model past 262,144 parameters is refused; that can now happen after 128 new inputs.

**What remains.** With the default model, all squares fit for up to 1,466 columns. Of 2,048 columns, only the first 885 get one, and a column
that a warm start adds to such a table gets none. `tests/known_issues/test_model_settings.py` shows the former.
