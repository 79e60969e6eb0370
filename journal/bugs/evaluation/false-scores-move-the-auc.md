# Fifteen of 300 members moved an evaluation's AUC by 0.34 without a warning

- **Found by** the benchmark of hostile evaluations. It was a documented limit of 0.5.0.
- **Cause.** Ceilings cover a training window, so a member could declare five times its share of one day, and nothing looked at its scores.
- **Fix, in part.** The screener's sets include 24 tails at secret quantiles of the held-out scores, which give each group's mean rank. `evaluation/influence.py` states the effect of the deviating groups in `margin`, in steps of 0.05.
  So a large change has a warning. Its size is open.
- **Tests.** `tests/evaluation/test_influence.py`, and the expected failure in `tests/known_issues/test_evaluations.py`.

| Option | Result |
|---|---|
| Weights by enrolled shares | Rejected. Every honest figure would differ from the pooled one, and so would the thresholds' exact counts |
| Both sums, pooled and weighted | Rejected without a run. Their ratio in a bin with one row names that row's member |
| The median of groups' sums | Rejected without a run. It opens one histogram per large member |
| The distance in the existing random sets | Rejected without a run. Banks with different tied scores are far apart in it, whatever their AUCs |
| One vector of ranks | Rejected without a run. Its product wraps around above 17 million rows, and two evaluations would give the screener one added row's rank |
| Tails, with an exclusion only for excess and deviation together | Landed in 5b571d75, and removed again: see below |
| **Tails, with the change stated** | Chosen |

The exclusion left out a group that deviated by over 0.15 and moved the AUC by more than its enrolled share. With five times their share of one day, the change fell from .34 (worst .69) to .077 (.27), and to .019 (.048) without a warning.
At the ceilings it fell from .83 (.91) to .14 (.31). The earlier figures are of another network with an AUC of 0.92. The seeds 2101 to 2105 had no part in choosing the limits. The benchmark now also tries attacks that stay under the limits.
Six days of the true rows of `card_window` gave no exclusion and no warning, also with a twentieth of the rows and with equal ceilings for all members.

**What no rule can do.** A hostile member can send exactly what an honest one with a broken feed sends. So a result cannot both equal the pooled figure for all honest inputs and change by less than the members' shares.
The worst seed's members hold 19% and 17% of the classes. The recall at 0.1% still changes by .32, because 0.1% of the legitimate rows set its threshold, and one member of 300 has more.

With real replicas and 300 members, 15 of which had false files of five times their share, the AUC changed by 0.026 for a random 15, and by 0.0007 for 15 with 22% of the fraud ceilings. Both results had the warning.

**Why the exclusion was removed.** An independent model tester ran 22 honest members as processes, with true ceilings. One bank with 4% of the ceilings had 150 fraud rows that the model missed.
It was left out, and the result was 0.897 where scikit-learn gave 0.809. With equal ceilings for all and usual row counts, it was 0.902 against 0.783. Both had a warning, but they hid the event that monitoring is for, and 0.5.0 was exact.
The same rows could then not be evaluated again, also not with `--by`. The leader compares the counts before the screening with the earlier sum, which lacked that bank.
That comparison has to stay: a leader that screens knows the sets, and could subtract its earlier histogram. Both cases are exact now, and have the warning. The test is `test_fraud_attack_on_an_honest_bank_is_counted_and_reported`.

[The docs](../../../docs/operators/evaluation.md#error-and-hostile-members) have the table without the exclusion, for a network with an AUC of 0.93. Five times the share moves the AUC by .25 (.72) again, and by .020 (.047) without a warning.

**Cost.** The screener sees a coarse distribution of each group's scores.
The vectors are 80 instead of 64. Eight random sets had to go, because 88 vectors of the largest layout exceed a message of 32 MiB. Under 20 members, no change is stated.

**Checked.** Another independent model tester read the replaced tests. The expected failure has the removed test's sizes, scores and limit of 0.1. The seeded test lost its limit
on the enrolled shares, which is that open bug, and keeps the one on the stated change. On a cluster of 20 members, an attacked bank counted, and the warning stated 0.10.
