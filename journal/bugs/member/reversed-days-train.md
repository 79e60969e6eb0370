# A day with inverted labels or a negated column trains

- **Found by:** the benchmark `member_faults`, when the [checks became stateless](../../decisions/stateless-member-checks.md). Release 0.4.0 left such days out.
- **Symptom:** with 150 fraud rows a day, an inverted day stayed under the limit of `label_excess`, and a negated day was only a `distribution` finding.
- **Cause:** one such file cannot be told from a file of fraud cases or of refunds, and the checks judged each file alone.
- **Fix:** `member/reversed_days.py` leaves out only a whole day, which has no ordinary file, beside at least three other days. A negated column must have
  the opposite sign of the table's in every quantile, and its magnitude. An inverted file must have a day's volume, mostly fraud, and classes that each
  resemble the other days' other class. With `member_faults --first-seed 200`, both mistakes are now left out in all 20 seeds of the three dated layouts,
  and no other cell changed.
- **Rejected, without a run:** the swapped counts alone. A month's cases in a file with the date of its export can have them too.
- **Left:** see [offset labels and files without dates](offset-labels-train.md).
- **Cost:** none for a member without a file of mostly fraud.
- **Tests:** `tests/member/test_reversed_days.py`.
