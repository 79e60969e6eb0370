# A member with two fraud rows kept a large holder out of every sum

**Found by** an independent model tester. One unit held 3,000 fraud rows, and ten branches 2 each. One branch attacked and was excluded, and the job failed
because no round took a step. With two units, the second lost its weight in silence, which cost 0.014 to 0.027 AUC against a margin of 0.012.

**Cause.** Small terms with under 32 rows together join a larger member's group, and a group has its lowest member's level. The excluded member stayed in that group for ever.

**Fix.** Such a remainder is left out while one of its members is a suspect. All of its members become suspects when its group loses half of its
weight, whichever member caused that. Otherwise they could take turns, or hide behind a large other class.

**Test.** `test_remainder_does_not_keep_a_holder_out_of_the_sums`.

**Cost.** Up to 31 rows of a class are left out for eight rounds, also after an honest holder lost weight. Attackers can still void the holder in one round of nine.

## A class that is one group

A class of under 64 rows in small terms is one group, and so can one of up to 93 be. A member that its other class had exposed voided it in every round.
Its small term is now left out while its newest weight is at most half (`test_excluded_member_does_not_void_the_only_group_of_a_class`).
That costs nothing: in one group, it would lower every member alike.

**Not fixed: a member that lies only in that class.** All members of the group have the same products, and a second group would have under 32 rows.
Leaving out other members in each round could find it, but only if over 32 honest rows remain.
**Failed attempt:** while all of the group are suspects, keep a random subset of 32 rows or just over. With 20 members of three fraud rows, only 3 or 4 of about 16 sums lacked the liar.
The AUC on seeds 51001-51004 went from .796, .882, .881 and .575 to .803, .859, .867 and .817.

**Not fixed: a false histogram voids its group's scores.** Only the group's total is opened, and it is the same whichever member sent the negative count.
Opening the members' own histograms would show scores of under 32 rows. Keeping the positive counts is worse than voiding: a member with one row can
put 100 scores into one bin, against 31 honest ones, and one negative count restores its total. Checking each histogram under its mask needs a proof of
validity between the two holders, which was not built. Voiding every group cost 0.0005 AUC ([masking.md](../../decisions/masking.md)).

Both are expected failures in `tests/known_issues/test_hostile_members.py`.
