# Equal rows count as transactions

- **Symptom.** Bursts, fixed prices and small counts lost up to .28 AUC against `sum_noise = 0`.
- **Cause.** Copies of a row shared one norm limit, and the regularization counted them once. [Rounded frequent rows](../bugs/training/frequent-rows-with-clipping.md) restored only a part of their weight.
- **Fix.** Equal rows count separately, unless a whole class is repeated. The curvature has the share that clipping leaves of each row.
  [The legitimate rows' share](../bugs/training/legitimate-clipping-limit.md) also applies if both classes are clipped.
  In a clipped class, the reference screen takes a member's loss from its scores, which [lowers the weight of false patterns](../bugs/screening/false-patterns-keep-weight.md) from .69 to .35.

| Mean AUC of seeds 901-905, in one process | Before | After | `sum_noise = 0` |
|---|---|---|---|
| A burst at 30 members | .587 | .867 | .872 |
| Two frequent rows that differ by 0.3 | .699 | .819 | .820 |
| 40; 250 fixed prices | .671; .684 | .754; .740 | .758; .746 |
| Small counts at single-class members | .616 | .635 | .631 |
| covid | .734 | .745 | .759 |
| Two members repeat each fraud row 1 to 13 times | .643 | **.624** | .621 |

- **Cost.** A fit to 30 jobs recovers 15 of 88 rows with 2 to 16 copies, and none before. Of 4,000 unique rows, it recovers 7 before and after.
  Screening named an honest holder in four of the five jobs with a burst; in none before, and in two with `sum_noise = 0`.
- **Failed attempts.** Noise that the leader and the helper each add needs twice the variance, and cost .007 AUC.
  Counting up to eight copies once cost .055 with 250 prices. Moving the step towards the reference's gradient in proportion to the discrepancy gave .50 on the burst.
- **A member with reversed labels stayed unnamed on one seed.** Its clipped fraud mass was 0.98 to 1.25 times the reference's, and a finding needs more than 1.
  Its scores gave 2.1 to 3.9. That comparison now uses the mass before clipping too.
- **Formats.** No stored field changed. The screening request, which is never stored, has a new field.
- **Tests.** `tests/training/quality/test_frequent_rows.py`, `test_member_fraud_burst.py`, `tests/training/member/test_batches.py` and `tests/screening/test_margin.py`.
