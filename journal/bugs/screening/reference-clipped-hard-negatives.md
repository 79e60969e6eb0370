# Screening removed most of an honest bank's weight, without an attack or drift

- **Found by** an independent model tester, with five members and a held-out table from one distribution.
- **Symptom.** A branch without fraud fell to 2/16 once the tail loss started, and the boosting stage inherited that. It kept 35% to 50% over the job, with no finding.
  The logged `bias_z_score` jumped from about 1 to over 10 in the first round with the tail loss.
- **Cause.** Members and the reference computed different gradients from the same rows. In a sum with noise, a member clips each row's contribution *after* its
  [hard-negative weight](../../decisions/tail-loss.md). A hard row's weight is far below 1, so it is hardly clipped. The reference gives every row the weight 1, and clips those rows much more.
  Screening took the difference for a bias. With a bias, one chance z-score gives a member the whole penalty, and a far lower z-score then keeps it.
- **Proof.** These are whitened squared distances between legitimate gradients, around the first round with the tail loss. *All rows* is the reference's formula on all members' rows.

| | Before the tail loss | With it | With it, if members clip before the weight |
|---|---|---|---|
| Reference to all rows | .039 | .055 | .055 |
| The reference's estimated variance | .038 | .057 | .057 |
| Members' sum to all rows | .010 | **.300** | .006 |
| Masses of the sum and the reference | .189; .189 | **.314; .286** | .285; .286 |
| `bias_z_score` | 1.8 | **12.5** | 1.3 |

- **A wrong guess** was that 8,192 uniform rows lack the hard ones, so that the reference underestimates its error. The first two rows show that its error was as estimated.
- **Fix.** The leader also computes the reference with members' clipping. Only the distance from the line between both references counts as a bias, because a member's sampling probabilities are up to 16 rounds old.
  The limit on the members' legitimate mass, which had the same error, uses it too. Members are unchanged, so the fix also holds for those of 0.5.0.

| Option | Result |
|---|---|
| Members clip before the weight | No bias, but `bank_pilot` lost .0013 AUC and .012 recall, on average over six seeds |
| The reference clips only as members do | Honest members kept everything in six jobs. But its legitimate variance grew 4 to 25 times, and false patterns kept .42 of their weight instead of .33, over eight seeds. One test failed |
| Subtract the square of both references' difference | The z-score still reached 13, and the branch kept 17% in one of nine jobs |
| The bias from members' clipping alone | The z-score reached 8, and five of 15 network stages lowered a member |
| **From the line between both** | False patterns lose exactly as much weight as before, on five seeds. Two of 15 network stages lowered a member, for at most four rounds |

- **A second cause.** With that fix alone, the tester's script still failed once in three runs, and 12 real warm starts showed why: each lowered member fell right after the *first* sum, whose z-score was 8 to 12.
  The whitening's offset limits a sum's rounding noise, but it is measured on the previous sum. So the first sum's rounding noise counted as a bias, also in cold starts, where it decays before the tail loss.
  It now counts as variance, if that explains the sum. Subtracting it always changed one attacked trajectory, and failed `test_mean_loss_to_shared_noise_meets_the_goal`.
  With that first form, in eight short warm starts the z-score then only decayed from its initial value, and nobody was lowered. In four without the subtraction, it reached 9 to 12, and the branch kept 23% to 100%.
- **Result.** The tester's script passed three times with its table, and once with each of three other samples. In those 24 real jobs, every member kept at least 99% of its weight.
- **Cost.** The leader's workers score the reference's legitimate rows once more, and compute their gradient twice. That applies only while that class is clipped under the tail loss.
- **Tests.** `test_tail_loss_does_not_make_an_honest_sum_look_biased` had z-scores of 23 and 41, and a member at 2/16.
  `test_rounding_noise_of_the_first_sum_is_no_bias` covers the second cause. `test_reference_clips_hard_negatives_as_members_do` covers four sampling rates.
