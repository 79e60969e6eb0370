# The final blend lowered proven rules, and a main job missed its target

- **Found by** a model developer, in [the last timing](../../decisions/time-table.md#the-last-run-dfdafcda) of `card_window` with 300 members and the seed 8503.
- **Symptom.** The job ended at .9457 AUC and .404 recall on the test table, against a target of .9453 and .411. The version before had .9471 and .428. The report rows' AUC fell too, from .9514 to .9502.
  The other eight jobs of that timing reached their targets.
- **Cause.** The stored ensemble's weights show that the selection gave the rules 0.6 instead of about 0.97. `trees/selection.py` does that if the smaller weight's validation AUC is one standard error higher.
  The rule is the same in 0.5.0. That sampling error caused the difference is likely, because the test table and the report rows both disagree with it. The validation scores were not kept.
- **At first, no fix was tried.** It was found after the source was frozen, and the same rule limits what hostile members' rules can cost. Two ideas remain: require more standard errors if the members' sums have
  proven the gain, and refuse a blend that loses validation recall against the default one. Both need the attack runs again.
- **Fix.** The weight is now fixed, as a part of [one selection for both stages](../../decisions/one-stopping-rule.md).
- **Test.** `test_true_rule_keeps_nearly_its_whole_weight`, on generated scores.
