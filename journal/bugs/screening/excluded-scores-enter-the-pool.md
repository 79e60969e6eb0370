# An excluded member's scores entered the pool under honest members' weights

**Found by** an independent model tester. Two members were excluded, but 45 of 46 versions held their fraud scores of -32 in honest members' groups.

**Cause.** Masked histograms are opened in groups, and divided among their terms at random. Those groups usually equal the gradient groups, which share a level.
A term with a large batch and few rows is only in the latter, which shifts the boundaries.

**Fix.** A term adds no scores if its histogram was opened with that of a term of under half its level.

**Test.** `test_scores_of_an_excluded_member_do_not_enter_the_pool_with_another_members`.

**Cost.** The pool lacks about 32 honest scores per such member. The effect on the AUC was not measured.
