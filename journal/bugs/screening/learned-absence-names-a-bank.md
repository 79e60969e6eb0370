# An all-honest job named a bank whose absence the rules had learned

- **Found by** a model developer who ran [attacks by stage](../../decisions/stage-attacks.md): the baseline of `card_window-900k` with the seed 77401 named a member late in the boosting stage.
- **Cause.** The bank has almost only legitimate rows, and inherited an eighth of its weight from the network stage. The sums then had only the fraud of its card BINs, so the rules raised their scores.
  That gave its legitimate rows five times the typical mass, and their norms exceeded the limits four to seven times.
- **Fix.** A member's legitimate mass raises the threshold for a finding, by at most three times. Its weight falls as before. The rules also [learn less of such an absence](../trees/blocked-features-exceed-the-margin.md#the-honest-side).
  That job now names nobody, and ends at .9453. Three other random streams of its boosting stage name nobody either. Two runs with earlier forms of the other changes still did.
- **Cost.** A hostile member with three times the typical legitimate mass is named from twelve times the limits, instead of four.
- **Left.** The network stage still lowers that bank, and it does not regain its weight.
- **Test.** `test_norms_that_a_raised_legitimate_mass_explains_are_no_finding`.
