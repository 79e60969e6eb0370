# A fraud unit lost its weight through its few legitimate rows

**Found by** an independent model tester, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| A unit had 3,000 fraud and 10 legitimate rows. One hostile member with 31 legitimate rows failed the job | The two terms were one group in every round, and its products excluded the unit | A suspect's small minor term is left out. A large holder with such a term becomes a suspect when it loses half of its weight |
| An honest member with 20 legitimate rows cost 0.005 to 0.008 AUC against 0.3.0 | It joined the unit's legitimate group, whose level also limited the unit's fraud term | A minor term's group does not limit the other term |
| In both, the noise stayed high after the unit had recovered | [The noise](../training/noise-for-real-rows.md) followed the smallest sum for 16 rounds | A sum whose variance screening more than doubled counts only while it repeats |

The tester's scripts now pass: the unit is in 20 of 23 sums, and the honest job has no closed round and .9307 (0.3.0: .9303 to .9320).

**Failed attempts.** Also ignoring large drops from absences left two of six sums open with random absences. Checking the remainder only for
suspects that were still in it let attackers return one at a time.

**Tests.** `test_shared_minor_term_does_not_keep_a_holder_out_of_the_sums`, `test_group_of_a_minor_term_does_not_lower_the_other_term` and
`test_noise_follows_a_mostly_excluded_sum_only_while_it_repeats`.

**Cost.** The lasting exclusion of over half of a class closes two rounds instead of one. The attacker still voids one round of nine, and is not named. Speed was not measured.
