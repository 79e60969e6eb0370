# An attack at one merchant weakened all merchants' fraud rates

- **Found by** an independent model tester of the daily workflow, on real processes with four honest members.
- **Symptom.** The members' files had an attack at one merchant, with a sixth of their fraud rows, after the table's last day. The AUC on other rows fell from .9117 to .9007, and no job was promoted.
- **Cause.** A rate is [weakened](short-window-loses-fraud-rates.md) as far as its mean is lower on the step rows than on the members' rows. One value with a high rate dominated the second mean.
- **Fix.** The rates are clipped to between 0 and 1 for that comparison, so an attack counts by its share of the rows. This is the tester's proposal.
- **Rejected:** leaving out each value whose share in one source is over three times that in the other. It missed attacks that are spread over 20 or 200 merchants.

| The tester's table in process, one run each; .910 without an attack | Before | Leaving out values | Clipped rates |
|---|---|---|---|
| One merchant, with a fifth of the fraud | .900 | .907 | .907 |
| 20 merchants, with 15% | .902 | .902 | .908 |
| 200 merchants, with 15% | .905 | .905 | .908 |

- **Left.** An attack with a third of the fraud rows still weakens the rates, as a short window does.
- **Test.** `test_burst_that_the_step_rows_lack_weakens_no_other_rate`.
