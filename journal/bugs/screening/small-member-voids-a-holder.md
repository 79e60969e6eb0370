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

**A member that lies only in that class.** All members of the group have the same products, and a second group would have under 32 rows.
Leaving out other members in each round could find it, but only if over 32 honest rows remain.
**Failed attempt:** while all of the group are suspects, keep a random subset of 32 rows or just over. With 20 members of three fraud rows, only 3 or 4 of about 16 sums lacked the liar.
The AUC on seeds 51001-51004 went from .796, .882, .881 and .575 to .803, .859, .867 and .817.

**Fix.** The subset must last. The newest suspects are left out, in an order that changes only when the group is voided again. So the first valid subset stays for eight rounds.
A second fault hid some liars: the typical norm is a median over the groups, so the only group was its own measure, and a factor of 1,000 passed. Below 96 rows, that median is now limited
by the reference, as it is with two replicas.

| 20 members of three fraud rows; seeds 0 to 3 | AUC before | After | Rounds before | After |
|---|---|---|---|---|
| All honest, or the liar absent | .970 to .973 | The same | 36 to 39 | The same |
| One multiplies its fraud gradient by -100 | .956 to .965 | .968 to .975 | 40 to 49 | 40 |
| By 1,000 | .970 to .973 | .968 to .973 | 40 to 214 | 43 to 51 |

`tests/masking/test_single_groups.py` has the tests. The liar returns every eight rounds, and is then in one or two sums. Up to half of the class is left out meanwhile. A liar among
members that have under 32 rows without it cannot be left out, because no sum of fewer rows is opened.

**A false histogram voids its group's scores.** Only the group's total is opened, and it is the same whichever member sent the negative count.
Opening the members' own histograms would show scores of under 32 rows. Keeping the positive counts is worse than voiding: a member with one row can
put 100 scores into one bin, against 31 honest ones, and one negative count restores its total. Checking each histogram under its mask needs a proof of
validity between the two holders, which was not built. Voiding every group cost 0.0005 AUC ([masking.md](../../decisions/masking.md)).

## The voided groups identify the sender

No single round shows who sent the histogram, but the rounds together do. The leader counts each term's voided groups since its last valid one, and forms the groups by that count.
If the class's small batches have under 96 rows, the highest counts stay closed as far as 32 rows remain. One sender among 15 members is then found by the fourth round, where it voided every
round before, and so blocked the promotion. In a larger class, the senders come to share few groups.

**Failed attempt.** Opening a histogram with a chance that halves with each void also finds the sender, but lets it return. It voided 5 of 16 rounds. Without the ordering, 60 members with four
senders kept fewer scores than with no rule at all.

**Tests.** `tests/masking/test_false_histograms.py`. In `test_model_that_only_fits_the_table_is_not_promoted`, one sender no longer hides five rounds' scores, so that case now has eight.

**Cost.** Up to half of such a small class shares no scores for the rest of the job. The sender is not named.
