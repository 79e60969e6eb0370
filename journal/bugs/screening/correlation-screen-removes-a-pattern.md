# The correlation screen removes a bank's pattern that the reference lacks

**Open.** It is a regression against 0.5.0.

- **Found by** an independent model tester of [the fix](../../decisions/correlation-screen.md), with `fedauc simulate` on rules-40k. All 100 members were honest.
  One held 2,893 of the 40,000 fraud rows. Some of those were replaced by a conjunction of three intervals, which no other table had.
- **Symptom.** The member loses its weight once the rules have found the pattern, and the later rules undo the earlier ones. It gets no finding, so the report does not say `unconfirmed pattern`.

| The pattern's rows, and the seed | Its AUC in 0.5.0 | Now | The member's share of its fraud weight, in 0.5.0 and now | Status now |
|---|---|---|---|---|
| 480, 1 | .666 | .699 | 1.01; .87 | `participated` |
| 870, 1 | .873 | .822 | 1.00; .98 | `participated` |
| 870, 3 | .855 | **.617** | 1.00; .67 | `excluded` |
| 1,300, 2 | .914 | **.599** | .99; .44 | `excluded` |
| 1,300, 4 | .882 | **.613** | .90; .48 | `excluded` |

The held-out AUC did not fall, because that table lacks the pattern. On rows with the pattern at its true share of 2.2%, two runs in process lost .0030 and .0047.

- **Controls.** With the pattern in the held-out table, its AUC was .882, and the member kept .99. A pattern that 34 members held, and that the reference lacked, had .943 against .941 in process.
- **Likely cause.** The step rows have no fraud in the pattern's leaves. So the sum differs from them there in every round, and that difference is this member's contribution. The screen is built to remove exactly such a lasting offset.
- **No fix was tried.** A hostile member can hold the same rows. The network stage gives such holders [a shared budget](../../decisions/unconfirmed-patterns.md) and a finding, and this screen has neither.
  It stays, because without it five hostile members cost up to .024 over all rows.
- **Test.** `test_boosting_learns_one_members_pattern_that_the_reference_lacks` is an expected failure, with an AUC of .68. It passes on 0.5.0, with .96.
