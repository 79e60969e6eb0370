# A module that returns probabilities was never promoted

- **Found by:** an independent model tester of PyTorch modules.
- **Symptom:** a module ended with `Sigmoid`. Each of three jobs was refused with a reason like "AUC 0.913 on it, but 0.735 on the members' rows", although the members and the table
  had one distribution. Without the `Sigmoid`, the rule had no objection.
- **Cause:** shared scores get noise with a deviation of 0.6, and rule 4 compared their AUC with the table's exact one. The built-in networks put the classes 3 to 4 apart, so the limit of 0.6 covered
  that loss. This module put them 0.6 apart.
- **Fix:** the version's score histograms give the AUC that the noise would cost on the table. The members must reach 0.6 times the exact separation, or 0.75 times the noisy one if that is less.
- **Failed:** scaling the limit by the ratio of both separations. A table that leaks its labels has an AUC of 1 and an unbounded separation, so that would have lowered its limit too.
- **Results:** both repeated jobs are promoted. For generated scores, the limit stays at 0.6 if the classes are 2 to 10 apart, or 1 apart with a deviation of 1.5. It is 0.35 for this module's scores.
- **Cost:** the rule is less sensitive for a model whose scores barely vary. A built-in network that has hardly trained gets a limit of about 0.5.
- **Test:** `test_module_with_bounded_scores_is_promoted_if_the_members_agree`.
