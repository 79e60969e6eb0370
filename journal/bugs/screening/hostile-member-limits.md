# Attacks that screening only limits (open)

**Found by** the project's attack grid and reviews. [noise-screen.md](../../decisions/noise-screen.md), [honest-members.md](../../decisions/honest-members.md)
and [masking.md](../../decisions/masking.md) have the measurements and the earlier attempts.

| Symptom | Cause |
|---|---|
| Members regain weight while they attack, and can cost more than the goal of 0.005 AUC | Lowering a weight also removes the evidence for it |
| A small set removes a third of the recall at 0.1% | Screening and validation protect only the AUC |
| Some attackers stay unnamed | A gradient of ordinary size is no evidence |
| Colluding members with about four rows each lose their weight, but are not named | Their products are those of their groups, and their residuals are below the sum's sampling error |
| A member with under 32 rows voids its group's scores unnamed | A masked histogram cannot be checked by itself |
| An honest holder of a pattern that the reference lacks falls to 1/16 of its weight, also if it is slow | Such a pattern resembles an attack |

**Regained weight (partly fixed).** Two changes judge a penalty by more than the sum that it has already cleaned.

| Change | Result |
|---|---|
| A penalty rises while the sum with all removed weights would have twice the squared discrepancy, in that member's direction | A constant offset regains at most 1/16 in 60 rounds. `input_injection@1` is unchanged, because its members' cosines are about 0.4 |
| A penalty above the first limit can rise again without an outlying norm | `input_injection@1` on regional-300, seeds 401-406: mean AUC .9678 before, .9689 after. Those seeds chose it |

The second rule now needs a z-score above 2. Without a threshold, as it was measured, a repaired member recovered too slowly. A threshold of 4 had
disabled the rule for 17 colluders of 60, whose z-scores are 2 to 3, and its test had been weakened to 9 with twice the offset. The test is restored.

| Threshold; 30 seeds | Seeds that pass the restored test | Rounds until a repaired member has 0.9 of its weight: mean; worst |
|---|---|---|
| 4 | 0 | 19.2; 24 |
| 2. Chosen | 30 | 20.9; 25 |
| None | 30 | 21.8; 25 |

**Failed attempt: the exact discrepancy.** A prototype in one process put the round's own discrepancy into the basis, from the unmasked gradients and the previous round's weights.
It helps against one attack and weakens the screen against another, so the second exchange with the screener was not built.

| Attack; seeds | AUC: unchanged | Prototype | Mean hostile weight: unchanged; prototype |
|---|---|---|---|
| `input_injection@1` on regional-300; 51001, 51002 | .9639, .9674 | .9680, .9677 | .05; .03 |
| `targeted_false_fraud` there, with slow holders; 41004, 51001 | .9586, .9652 | .9573, .9648 | .17; .17 |
| `separate_patterns@0.15` on 30,000 rows; mean of 51001-51004 | .9071 | .9067 | .63; .83 |

**Colluders with four rows.** There are two causes. In the expected failure, their residuals together have 0.6 to 0.9 of the sum's sampling error, and evidence needs 1.
That test also gives each a group of its own, which `create_plan` never does for under 32 rows, and a grouped term is no evidence.
**Failed attempt:** 16 times the typical norm is evidence, whatever its effect on the sum. With the real groups, a member with four rows and a huge gradient
was named on none of ten seeds, with or without that rule. With 32 rows it was named on all ten. Its own products would disclose four rows.

**An honest holder of a pattern that the reference lacks.** A hostile member can invent the same rows and run the honest code on them. The coordinators then
receive the same messages in both cases, so no screen can keep the weight of one and remove that of the other. Only a reference with the pattern separates them.
The slow holders of regional-300 kept pattern AUCs of at least .978 on seeds 401-405 before these changes, where 0.3.0 has .941 on seed 402.

**Tests.** Expected failures in `tests/known_issues/test_hostile_members.py` and `test_small_members.py`.
