# A small reference ended the boosting stage by chance

- **Found by** a model developer who measured the margins with 250 reference fraud rows. A small set cost .025 AUC on one of three seeds, against a margin of .019.
- **Cause.** The members' sums keep the stage running, unless the validation AUC is .002 below the network's. With about 60 validation fraud rows, chance does that. The stage then ended at the first plateau of those rows,
  and the final selection dropped its few rules. An all-honest job did the same, so the attack was not the cause.
- **Fix.** That loss must also be significant, in a paired comparison.

These are single runs in process, on a variant of rules-40k with 100 members. The attack is `padded_lookup_injection` with `false_split` and `count_inflation`.

| Seed and job | Before: AUC, versions | After |
|---|---|---|
| 5301, all honest | .8234, 76 | .8462, 142 |
| 5302, all honest | .8442, 120 | .8477, 134 |
| 5301, attacked | .8430, 131 | The same |
| 5302, attacked | .8256, 52 | .8369, 132 |

- **Cost.** Rules that do harm can run for more rounds. The job still ends with its best version's rules, or with the network.
- **Test.** `test_validation_loss_within_sampling_error_does_not_end_a_gaining_stage`.
