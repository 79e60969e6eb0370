# Fifteen of 300 members moved an evaluation's AUC by 0.34 without a warning

- **Found by** the benchmark of hostile evaluations. It was a documented limit of 0.5.0.
- **Cause.** Ceilings cover a training window, so a member could declare five times its share of one day, and nothing looked at its scores.
- **Fix.** The screener's sets include 24 tails at secret quantiles of the held-out scores, which give each group's mean rank. `evaluation/influence.py` leaves out a group that deviates by over 0.15 and moves the AUC by more than its enrolled share.
  The effect of the other deviating groups is stated in `margin`, in steps of 0.05.
- **Test.** `tests/evaluation/test_influence.py`.

| Option | Result |
|---|---|
| Weights by enrolled shares | Rejected. Every honest figure would differ from the pooled one, and so would the thresholds' exact counts |
| Both sums, pooled and weighted | Rejected without a run. Their ratio in a bin with one row names that row's member |
| The median of groups' sums | Rejected without a run. It opens one histogram per large member |
| The distance in the existing random sets | Rejected without a run. Banks with different tied scores are far apart in it, whatever their AUCs |
| One vector of ranks | Rejected without a run. Its product wraps around above 17 million rows, and two evaluations would give the screener one added row's rank |
| **Tails, with an exclusion only for excess and deviation together** | Chosen |

[The docs](../../../docs/operators/evaluation.md#error-and-hostile-members) have the table. With five times their share of one day, the change fell from .34 (worst .69) to .077 (.27), and to .019 (.048) without a warning.
At the ceilings it fell from .83 (.91) to .14 (.31). The earlier figures are of another network with an AUC of 0.92. The seeds 2101 to 2105 had no part in choosing the limits. The benchmark now also tries attacks that stay under the limits.
Six days of the true rows of `card_window` gave no exclusion and no warning, also with a twentieth of the rows and with equal ceilings for all members.

**What no rule can do.** A hostile member can send exactly what an honest one with a broken feed sends. So a result cannot both equal the pooled figure for all honest inputs and change by less than the members' shares.
The worst seed's members hold 19% and 17% of the classes. The recall at 0.1% still changes by .32, because 0.1% of the legitimate rows set its threshold, and one member of 300 has more.

With real replicas and 300 members, 15 of which had false files of five times their share, the AUC changed by 0.026 for a random 15, and by 0.0007 for 15 with 22% of the fraud ceilings. Both results had the warning.

**Cost.** A left-out member takes the small members of its groups with it, as an invalid one does. An honest bank with over twice its usual share of the fraud, which the model misses, can be left out with a warning. The screener sees a coarse distribution of each group's scores.
The vectors are 80 instead of 64. Eight random sets had to go, because 88 vectors of the largest layout exceed a message of 32 MiB. Under 20 members, nobody is limited.
