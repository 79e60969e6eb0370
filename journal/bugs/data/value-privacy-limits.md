# Models and old logs reveal text values

**Found by** reviews of [hidden values](../../decisions/hidden-values.md) and [lookup weights](../../decisions/high-cardinality.md). No fix was tried for 0.4.0.

| Symptom | Cause |
|---|---|
| Hidden values of a small domain, such as postal codes, can be enumerated | Few guesses cover the domain |
| Customers in a column with an unrecognized name get lookup weights, which show whether they had fraud | Only a column's name marks persons |
| Logs and models of 0.2.0 keep every text that 5 held-out rows had | Committed entries never change |
| About 1% of unseen texts get a hidden value's weight | A short digest matches by chance, which [also hides the names](shared-digest-took-a-weight.md) |

**Chance matches and enumeration cannot both be fixed.** Whoever has a model can compute which weight any text gets, because `predict`
must. Let a domain of N texts hold n hidden values, and let a share p of the other texts get a hidden value's weight. Scoring the domain
lists n + p(N - n) candidates, among them all hidden values. With p = 0 the list is exactly the hidden values, whatever the digests or the
data structure, and one score confirms any guessed name. The test of 900 postal codes among 9,000 needs p > 1/9. A secret key does not help,
because every member and scorer needs it. Only a model without weights for rare values meets both, and those weights are worth
[0.04 AUC](../../decisions/hidden-values.md). `features.public` selects p = 0 for a column.

**Export of a 0.2.0 model.** A warm start [hides its parent's rare texts](../client/warm-start-kept-rare-texts.md), because it has row
counts. An export has none, so it could only hide every text. Then about 1% of unseen texts would score differently from the
committed version, whose texts stay in the log and at every member anyway.

**Tests.** [remaining-data-faults.md](../../decisions/remaining-data-faults.md) has their outcomes.
