# With two live replicas, small hostile members were named late or never (partly fixed)

**Found by** an independent model tester, with `fedauc simulate` and 300 members. Of 15 with extreme scores, 8 or 9 were never named.
Nor were 3 of the 4 that had reversed labels and 32 rows of each class.

**Cause.** A finding needs a member's own products. A small member got them only as a suspect, which needed a loss of weight that its group of 512 rows prevented.

**Fix.** Batches of 32 rows have unmasked scores. With two live replicas, those now make a member a suspect, at its full weight, if both classes are misranked
and reversed, or if a mean is outside the members' typical range. The evidence for a finding is unchanged. The history checker accepts the new cause.

**Result.** All 15 with extreme scores are named in their third or fourth round, and so are 3 of the 4 with reversed labels. No honest member is named.

**Test.** `tests/screening/test_score_suspects.py`.

**Cost.** An honest member with reversed labels is screened alone, so the helper sees its products. Time was not measured.

## Open

`tests/known_issues/test_unnamed_members.py` shows the first two.

- **A small member's reversed gradient, with true scores.** With 32 of 512 rows, it gives its group 7/8 of the honest mean, whichever member of that size sent it.
  So one round's products cannot name it. Smaller groups without a cause would expose honest members. Intersecting random groups over many rounds
  was not tried.
- **Extreme scores of a small member with only fraud rows, without sum noise.** It becomes a suspect, but is not named in five rounds, also with three replicas.
- **Reversed labels with 33 fraud rows.** That member never became a suspect. Three replicas name it only in its 13th round. [One cause is fixed](reversed-labels-with-full-weight.md).
