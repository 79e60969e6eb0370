# A burst that the reference lacks is scored as legitimate

- **Found by** an independent model tester, on a real cluster. 40% of the members' 9,000 fraud rows are equal, as in a card-testing attack, and an older
  `reference` table lacks them. On three seeds the AUC was .52 to .55, against .90 in 0.3.0, and .90 with `sum_noise = 0` (two seeds).
  The burst alone had an AUC of .07 to .11.
- **Cause.** [Clipping counts a row's copies once](frequent-rows-with-clipping.md), and only step rows restore their frequency.
  Those runs weighed the sum by its distinct rows; before that change the AUC was .50 to .60, and after its undo .52 to .55.
- **Fix.** [The excess weight goes to a quantized row](frequent-rows-with-clipping.md#fix-the-excess-weight-goes-to-a-quantized-row), which also lists the costs and the open cases.
  An audited `simulate` of such a table has an AUC of .879, and excludes nobody. Test: `tests/training/quality/test_member_fraud_burst.py`.
