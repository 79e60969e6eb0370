# The history checker reported a closed sum as a violation

- **Found by** an independent model tester.
- **Symptom.** An audited `simulate` exited with 1 and "version 1 lowers a weight without a cause" if a large holder of fraud rows missed a round.
- **Cause.** The leader leaves a sum with too little noise closed, and the checker did not know that rule.
- **Fix.** The checker decodes the noise from the parent's broadcast, and computes the noise that the round's real batches require.
  A class may be closed only if its sum at full weight would have less.
- **Rejected.** Exempting every closed class would hide a leader that drops a class.
- **Test.** `test_sum_may_stay_closed_only_if_it_lacks_noise` in `tests/simulation/checker/test_history.py`.
- **Cost.** None outside the checker.
