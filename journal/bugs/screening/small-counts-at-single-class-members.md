# Columns of small counts lose AUC if each member has one class

- **Found by** an independent model tester. Open.
- **Symptom.** Three members have 2,000 fraud rows each, and 17 have 600 legitimate rows each. In `fedauc simulate`, three seeds give an AUC of .661, .620 and .632,
  against .673, .643 and .658 with `sum_noise = 0`. Before quantized rows kept their level values, the last two seeds had .652 and .653.
- **Probable cause.** `MemberTrainer` restores a frequent row's weight in both classes only within one member. Across members, it can be restored in only one class.
- **Failed attempts.** Without any frequent rows, two seeds have .662 instead of .669; an absolute threshold of 32 copies changes nothing.
  A higher norm limit with as much more noise raises five seeds from .642 to .650, but [costs `labour` .003](../training/rounded-frequent-rows.md#fixed-prices).
- **Test.** `tests/known_issues/test_repeated_row_weights.py`.
