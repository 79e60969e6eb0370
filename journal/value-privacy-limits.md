# Models and old logs reveal text values (open)

**Found by** reviews of [hidden values](hidden-values.md) and [lookup weights](high-cardinality.md). No fix was tried for 0.4.0.

| Symptom | Cause |
|---|---|
| Hidden values of a small domain, such as postal codes, can be enumerated | Few guesses cover the domain |
| Customers in a column with an unrecognized name get lookup weights, which show whether they had fraud | Only a column's name marks persons |
| Logs and models of 0.2.0 keep every text that 5 held-out rows had | Committed entries never change |
| About 1% of unseen texts get a hidden value's weight | A short digest matches by chance, which [also hides the names](shared-digest-took-a-weight.md) |

**Export of a 0.2.0 model.** A warm start [hides its parent's rare texts](warm-start-kept-rare-texts.md), because it has row
counts. An export has none, so it could only hide every text. Then about 1% of unseen texts would score differently from the
committed version, whose texts stay in the log and at every member anyway.

**Tests.** Expected failures in `tests/known_issues/test_value_privacy.py`. The second covers only the column's name,
because showing a value's fraud is a weight's purpose.
