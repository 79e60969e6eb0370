# An excess of fraud labels trained, and days after an attack did not

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** independent model testers.
- **Symptom:** A file with 36% fraud labels instead of 5% trained, and was left out once corrected to none. At a region
  that rarely has fraud, every day without fraud after a real attack was left out.
- **Cause:** No rise of fraud was a fault. A file without fraud had to match its predecessor's count, even if it held
  another day.
- **Failed attempt:** An attack adds rows, and wrong labels replace legitimate ones. So it was a fault if a partition of the
  usual size had 25% fraud, five times every baseline's share, and fewer legitimate rows than any baseline. Another model tester
  then lost 1,020 of a bank's 1,248 fraud rows to an attack on its quietest Sunday, and a file of 400 cases beside a holiday of 400 rows.
  Other limits only move the error: 2,000 legitimate rows and 1,000 fraud rows are an attacked holiday or a mislabelled weekday.
  Equal rows are no evidence either, since an attack's labels may arrive late.
- **Fix:** That rule is undone. It left out the rows that a model most needs, against the documented rule of 0.3.0, whereas
  wrong labels train with a `label_rate` finding. The days after an attack are [told from a rewrite](rewrite-of-other-rows.md) by their rows.
- **Test:** `tests/member/test_label_excess.py`. `test_label_fault_lasts_until_the_labels_are_repaired` again expects an excess to be used.
- **Undone attempt:** A file's earlier count did not apply if its legitimate rows came closer to the baselines' by 5 standard errors.
  Of 30 files each, that used all corrections of 32% wrong labels and none of 14%. It also used
  [a day of a lasting attack that lost its labels](lost-labels-count-as-correction.md).
- **Still open:** An excess of any size below an inversion trains, as in 0.3.0. If it is corrected to no fraud at all,
  the file is left out. 0.3.0 does that only for the same path and row count, and uses the correction otherwise, so this is a regression.
  The rows are those of an attack that loses its labels, which 0.3.0 trains on
  (`tests/known_issues/test_label_counts.py`, `test_rewritten_partitions.py`).
