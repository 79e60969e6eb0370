# Screening judged other weights than the sum had

**Found by** an independent model tester. On the default data, 15 of 300 members declared 32 legitimate rows and added an
offset to that class. That cost 0.05 AUC against a margin of 0.009, and nobody was named. One member of 20 cost 0.025 to 0.041
with opposite offsets in its classes and a legitimate batch of 32.

**Cause.** The screener weighed a class by its declared rows. The sum differs from that in four ways:

| Difference | Use for an attacker | Fix |
|---|---|---|
| Base weights are integers of at least 1 | A class has 76 times its screened weight | The screener gets `SumPlan.compute_shares` |
| A small batch's weight is limited | Offsets cancel only at the screener | The same |
| After screening, a class's level falls for its group or its few rows | The same, with a batch of 512, or a colluder that is excluded on purpose | The discrepancy and the contributions use `SumPlan.compute_level_ratios` |
| Few scores have their whole batch's pool weight | The score screen dropped the two largest values, so one or two were never screened | It drops the share of two rows of the batch |

The last two were not needed for the tester's two attacks. The third was found by reading, and the fourth in
[false-scores-decide-promotion.md](../rounds/false-scores-decide-promotion.md).

**An adapted attack.** With equal weights alone, 32 declared fraud rows and an offset of norm 2^17 still cost a small set 0.0083 on mixed-300 and 0.0090 on
regional-300. The fraud class used the norm limit of the legitimate one, which the tail loss enlarges. Each class now has its own limit too, and those runs cost
-0.0001 and 0.0040; norms from 2^13 cost at most 0.0047. Seven of eight honest jobs with patterns that the reference lacks kept their AUC, and one gained 0.0007.

**Tests.** `tests/screening/test_summed_weights.py`, and `test_few_scores_imply_the_mass_of_the_batch_whose_weight_they_have`.
The attack grid's plan `counts` has false row counts, batch sizes and score counts in each class and direction;
[results.md](../../../journal/decisions/earlier-results.md#hostile-members) has its losses. `few_scores` no longer hides false rows, so `normal_mass` now forges its scores too.

**Cost.** The screener computes the levels four times per round instead of once. The time was not measured. No format changed.
