# A margin for tables with lookup columns

**Problem.** Nearly every real table has a merchant column, and no margin was stated for one. `lookup_noise@2` adds twice each merchant's own mass to both classes,
with a fixed random sign. From 5% of the members with a tenth of the rows, it cost cards-40k .019 AUC and .055 recall, and no screen lowered them.

All cells are the test AUC and the recall at 0.1% of cards-40k's network, from one seed in process. The recall varies by about .01 between runs.

## The cause was not the count of merchants

The first explanation was that thousands of merchants hide the offset in a member's sampling error. That is why no norm shows it, but it is not why it does harm.
The attacked model had `mcc` weights beyond ±4 on 54% of the legitimate rows, and its merchants' largest weights were as many as in the honest model. Restoring the honest lookup weights
lowered its AUC to .71. So the network had cancelled those weights, through the indicators of the frequent values. The loss has no curvature in that direction, and a concave prior does not oppose a lasting gradient.
This also explains why `experiments/learning/shrink_lookup_weights.patch`, which scaled the final lookup weights, had failed.

A quadratic penalty in proportion to each value's share of the legitimate step rows removes that direction. A compromised merchant has few legitimate rows, so its large weight stays.

| Penalty, over the value's own curvature | Honest | `lookup_noise@2` |
|---|---|---|
| None | .9089; .222 | .8984; .150 |
| 0.5 | .9086; .209 | .9052; .212 |
| 2 | .9086; .206 | .9080; .210 |
| **1, without each value's first row** | .9092; .217 | |

On a tenth of card_window it cost the network .0006, and nothing after 40 boosting rounds.

## Many small merchants

`lookup_injection` adapts to that penalty. It gives its fraud mass to the smallest merchants, until they hold 0.5% of the legitimate rows. The reference has under one row of each.
Under the tail loss, the reference screen's sampling error is also 4 to 15 times as large as in the descent, so it saw nothing.

A false weight lasts only while its members pull on it. One more screening vector measures that pull: the lookup weights, each divided by 1 plus its fraud step rows.
The divisor is secret, so an offset cannot be made orthogonal to it. Large honest members had pulls of at most 0.09, and attackers 1 to 15. Small honest members reached 0.7, but with little effect, so they share a budget.

| | `lookup_injection` | `@0.3` | `@4` | `padded_lookup_injection` |
|---|---|---|---|---|
| The penalty of 0.5 alone | .9065; .165 | | | |
| A limit of 0.4 on each member's pull | .9083; .193 | | .9078; .188 | |
| **A limit of 0.15, and a shared budget** | .9085; .200 | .9086; .218 | | .9084; .202 |

The padded attack is orthogonal to the public lookup weights. Honest members lost weight to this limit in 2 of 32 rounds, by at most 0.6%, and never on bank_pilot.

## A bound on each weight

On rules-40k, the grid then found the padded attack removing a third of the recall. The attackers had 1/16 of their weight, but that was enough: under the pair loss, a legitimate row's coefficient
is at most about four times the mean, so 1% of the fraud mass lifted 0.25% of the legitimate rows by 4 to 8. Now no step raises a weight above 2.3 times (1 + its fraud step rows), with 3,750 such rows in all.
A smaller reference has a higher bound. The pull's factor is also squared, so exceeding its limit gains nothing. The two changes were measured only together.

| Network alone | Before | After |
|---|---|---|
| rules-40k, honest | .8331; .078 | |
| rules-40k, `padded_lookup_injection` | .8201; .027 | .8288; .074 |
| rules-40k, `lookup_injection@0.15`, below the limit on pull | | .8320; .076 |
| cards-40k, honest | .9092; .217 | .9088; .232 |

The bound keeps the padded attack's pull near its limit, so its members keep more weight. Its test now requires under 0.9 of their weight instead of 0.5, and the same AUC.

**Not built.** The leader could scale the sum's mass on unconfirmed weights to a Good-Turing estimate from the step rows. But by calculation, a fifth of the targets have a fraud step row by chance, and would keep the whole offset.

## Counted values

A large job has [no lookup weights](counted-values.md). `merchant_substitution` gives its fraud rows random merchants, which also acts on the counts. On a tenth of card_window it cost .0009 and .008 after 40 boosting rounds.

`test_offsets_on_many_lookup_weights_stay_within_the_margin` was the expected failure. It now passes in tests/screening/test_lookups.py, with two more attacks.

## The pull screen lowered honest members of small consortia

With about 100 reference fraud rows and eight honest members, it lowered a random member to as little as 0.03 in a fifth to a half of the rounds. That denied a warm start its promotion in 7 of 44 runs of
`test_changes_of_all_tables_pass_with_a_cold_start_and_one_manual_promotion`, against 0 of 22 before the screen. The likely cause is the members' privacy noise, which the limit ignores.
A first repair screened only jobs with 600 step fraud rows, and stated no margin for the others.

**The noise was the whole pull.** Divided by the deviation of their privacy noise along the pull vector, the honest members' pulls were standard normal. That deviation was 5 to 20 per row, so a member
with 50 rows had a pull of 1 by chance, against a limit of 0.3. Empty buckets cause it: their weights follow the noise, and no reference row confirms them.
The leader now computes the deviation from the noise's factors, and the limit includes three such deviations of the member and of the median. The threshold is gone.

| Eight members, 100 reference fraud rows; two seeds | Mean honest weight | AUC |
|---|---|---|
| The limit without the noise | .83, .87 | .9030, .8872 |
| **With it** | 1.00, 1.00 | .9066, .8932 |

A member that adds no noise can use that allowance for a lasting pull. The bound on each weight still applies. With 250 reference fraud rows, one seed of rules-40k lost .0039 AUC and .029 recall
to `padded_lookup_injection` with `false_split`, and .0005 and .009 to `lookup_noise@2` with `leaf_reversal@5`.
`test_privacy_noise_of_a_small_consortium_is_no_pull` fails on all its six seeds without the allowance.

**The recall with a small reference.** The report first stated 40% for it, as for larger ones. On the seed 91402, the padded attack then cost rules-40k .0082 AUC and 41% of the recall.
The likely cause is the bound on a weight without a fraud step row, which is 5.2 with 250 reference fraud rows, and 2.3 with 5,000. A lower bound was not tried. The stated margin is 50%.

## The padded attack with a small reference

**Found by** the grid again, on a table of 100 members and 40,000 fraud rows whose fraud follows 400 rules. With 250 reference fraud rows,
`padded_lookup_injection` cost the network .025 AUC and half of its recall, against margins of .019 and 50%.

**Cause.** The pull vector was secret only through its divisor. With 187 fraud step rows, nearly every divisor is 1, so the padding made the attack orthogonal to it.
The padding did most of the harm to the AUC: it pushes the true merchants' weights to 0, and the limit ignored a negative pull.

| Network alone; tuning seeds 1 and 2 | Honest | Attacked | Hostile weight |
|---|---|---|---|
| Before | .8225; .104 and .8239; .109 | .8138; .067 and .7988; .055 | .63, .62 |
| A weight without a fraud step row is at most 2.3, whatever the reference's size | .8237; .113 and .8240; .113 | .8037; .108 and .7997; .105 | .96, .96 |
| At most 1.2 | .8217; .108 and .8216; .111 | .7999; .110 and .8026; .113 | .98, 1.0 |
| 2.3, and the vector is `w cos(f w + p)` with a secret `f` and `p`; both signs count | As for 2.3 | .8238; .107 and .8212; .107 | .15, .17 |
| `w (1 + 0.8 cos(f w + p))`, without the lower bound | Not run | .8194; .076 and .8158; .069 | .15, .25 |
| That, with the bound of 2.3 | Not run | .8213; .107 and .8160; .105 | .26, .25 |
| **That, and a lowered weight rises by at most a factor of 1.41 a round** | Not run | Seed 2: .8197; .108 | .18 |

The bound restores the recall, and the vector the AUC. A gradient is orthogonal to every function of the weights only if it leaves their distribution unchanged, so no padding hides a
pull. The plain cosine failed the test of `lookup_noise@4` with a loss of .018, because a pull on weights of all sizes averages out. Without the last row, the attackers had their whole
weight in one round of five, in which the vector was nearly orthogonal by chance.

Attacks below the limit, with the bound and the vector: `padded_lookup_injection@0.2` left .8218; .095 and .8226; .110, and `lookup_injection@0.06` left .8209; .099 and .8208; .114.

**Result.** The margin of the recall is 40% again for every reference. The padded attack keeps 0.36 of its weight in `tests/screening/test_lookups.py`, whose limit is 0.5 again.
That test now also has `lookup_reversal@4`, which kept 0.63, and the test of the bound has a small reference too.

These are whole jobs with boosting on that table, with 250 reference fraud rows and the seeds 6301 to 6305, which tuned nothing. None named an honest member.

| A small set's attack | Loss of AUC: median (worst) | Worst share of the recall lost |
|---|---|---|
| `padded_lookup_injection` with `false_split` | .0009 (.0018) | 8% |
| `recall_suppression` with `padding@0.2` and `leaf_spike@2` | .0057 (.0095) | 12% |

The second misses the goal of .005. An earlier build lost .025 and 19% to the first attack on seed 5302, because its boosting stage stopped after 21 rounds without a gain. With all changes to both stages, that seed loses .0003 and 7%.

**Cost.** A compromised merchant that a small reference lacks gets less weight. On `bank_pilot` with 250 reference fraud rows, three honest networks changed by -.0011, +.0007 and -.0007 AUC,
and by -.021, -.009 and -.001 recall.
