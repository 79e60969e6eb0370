# A day of a lasting attack lost its labels and trained

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester, in the [rule for corrections](excess-of-fraud-labels.md).
- **Symptom:** A file with the same path and row count went from 1,000 fraud rows of 3,000 to none, and trained without a finding.
  Release 0.3.0 leaves it out.
- **Cause:** Newer days without labels have the attack among their legitimate rows. The faulty file becomes like them,
  so `list_corrected_paths` discarded its earlier count.
- **Fix:** That rule is undone.
- **Test:** `test_day_of_a_lasting_attack_that_loses_its_labels_is_not_used`.
- **Cost:** A large excess that is corrected to no fraud is left out again.
