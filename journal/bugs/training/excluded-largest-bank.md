# An honest job excluded its largest bank, and its rules gained little (open)

- **Found by** a [comparison of two commits](../../decisions/round-count.md#final-quality). One all-honest `instant_scams` job of c61e260f ended at .9301; .226, where others have .938; .294.
- **Reproduction.** That commit and seed 7104 gave .9270; .218 in process. With OpenBLAS's Haswell kernels they gave .9390; .298, so rounding decides it.
- **Cause.** The network oscillated, from a validation AUC of .9257 to .9138. The reference differs from the members' rows on this table, so the sum's bias was 4 to 700 times the limit
  below which the reference screen spares a fitted member. In rounds 27 to 33, it excluded the bank with 20% of the fraud rows and 29% of the legitimate ones. That bank's contribution
  varied from 0.3 to 33 sampling errors between rounds. The boosting stage inherits an exclusion for good, and then marked four features as distorted by the missing rows.
- **Wrong guess.** The figures equal those of a blend of 0.3, which suggested the final selection. It kept the default blend.
- **Later code.** In 12 jobs of ba8713a7, that bank was never excluded, and had its whole weight at the first count. But each job lowered it at some time, to between .06 and .5, and its penalty reached 5,
  where 6 is the first limit. So the mechanism remains.
- **Attempt.** A stage that inherits nothing restored that job: .9456 on the validation rows in round 74, against .9315. It was not adopted, because every member that the network stage
  has found hostile would return with its whole weight.
- **Attempt.** [More damping after a fall](grid-cell-loss-depends-on-the-seed.md) changed four networks of this table by -.006 to +.003, so it does not apply to such jobs.
- **Test.** None. No seed is known to show it on later code, and a job takes minutes. Two `instant_scams` jobs of 30 members and 100,000 rows did not, at 476015ae: a bank with 14% of the fraud rows
  had no weight in five rounds of one, and regained it before the boosting stage. Nor did six tables of normal rows whose reference had drifted, or had too few of the largest bank's rows.
