# A small job kept rules that lowered its AUC

**Found by** comparing default jobs with their own networks. `month7-35` fell from .9307 to .9233, and a linear table with 2,400 fraud rows lost .004.

**Cause.** A stage that finds nothing still makes about 250 rules in its trial rounds, mostly from the few step rows. They cost up to .011. The job kept them if the validation AUC rose at all,
which about 100 fraud rows show by chance.

**Fix.** Unless the members' sums have shown a gain, the blend with the smallest weight must gain two standard errors. Chance rules cost the square of the weight, and true ones gain in proportion to it.
Sums count as evidence only if the members have over half of their weight: on one linear table, the step rows passed the trial with rules that lost .011.

| Tables | Test AUC of the full blend, less the network's | Standard errors at the smallest weight |
|---|---|---|
| Eight linear tables | -.0036 to -.0108 | -2.4 to 1.4 |
| Three `month` tables | -.0018 to -.0064 | -0.8 to 0.7 |
| `wages`, `stops`, `diamonds`, `flights` and `voters`, three seeds each | -.0004 to .0010 | -0.8 to 2 |
| `searches`, three seeds | .0056 to .0076 | 2.7 to 3.2 |
| `bank_pilot`, two generator seeds | .0051 and .0072 | About 6 and 7 |

These runs selected the limit. At the full weight, `bank_pilot` had only 2.8 and 3.9 standard errors.

**Cost.** `flights` loses the .0004 that its rules gained. A job with few members' rows and under about 100 validation fraud rows can discard useful rules.

**Test.** `test_chance_rules_do_not_lower_the_auc_of_a_smooth_signal`.

## A gradual limit

With 300 reference fraud rows, true rules often gain 1 to 2 standard errors, so [jobs dropped them](false-root-total-shifts-scores.md). A small weight is cheap if the rules are chance.

| Test AUC less the network's: mean (worst) | Weight 0.3 | 0.6 | 0.9 | Standard errors |
|---|---|---|---|---|
| 12 linear tables | -.0004 (-.0011) | -.0017 (-.0030) | -.0038 (-.0058) | -1.9 to 1.1 |
| 14 draws of `bank_pilot`, with 1,600 fraud rows and 600 in the table | .0016 (.0004) | .0025 (.0008) | .0028 (.0007) | -0.6 to 3.2 |

So one standard error now gives the weight 0.3, and 1.5 give 0.6. On 16 further draws, 9 jobs keep their rules, against 5 with the old limit and 4 with release 0.5.0. The mean AUC is .0015 ± .0006 above that
release's, of which the network has .0011. The recall at 0.1% differs by -.001 ± .003. The worst job's rules cost .0023, and had over two standard errors.

**Test.** `test_weight_of_unproven_rules_follows_the_significance_of_their_gain`.
