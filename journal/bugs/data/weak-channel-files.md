# Daily files of a channel with hard fraud are left out

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** Four banks export one file per channel and day. On every day, four fifths of the chip channel's fraud resemble its legitimate rows.
  In two runs, with 28 new files per channel, 13 and 14 files got a lasting `label_signal` fault; 0.3.0 had 7 and 10. With one file per day, none did.
- **Cause:** `_measure_signal_losses` expects the mean signal of all baselines, although that channel's earlier files share the finding.
- **Fix:** Open. Untried: make the finding steady if several accepted files of a similar size and the same path prefix have that loss too.
- **Test:** `test_channel_whose_fraud_always_resembles_its_legitimate_rows_is_used` in `tests/known_issues/test_valid_exports.py`.
