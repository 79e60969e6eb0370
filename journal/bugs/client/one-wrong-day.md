# Rule 3 accepted a table whose wrong labels were on one day

- **Found by:** an independent model tester.
- **Symptom:** the promoted model kept 41% of its AUC above 0.5, and the job was promoted with a recorded AUC of 0.67.
- **Cause:** the rule tested the upper end of an interval whose units are days. The wrong day widened that interval.
- **Fix:** the estimate itself must keep three quarters. A fall also needs three standard errors of independent rows,
  which matters only for a weak model on a small table.
- **Rejected:** the upper end of the interval of independent rows, which would still pass a few points below three
  quarters. The estimate alone would refuse about a fifth of the correct tables at an AUC of 0.6 with 200 fraud rows
  (calculated, not run).
- **Cost:** none measured.
- **Tests:** `test_wrong_labels_count_alike_on_one_day_and_on_all`.
