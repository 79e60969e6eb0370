# What the masked sum does not hide or screen (open)

**Found by** reviews of [masking](masking.md) and of [the shorter masks](upload-size.md). No fix was tried for 0.4.0.

| Symptom | Cause |
|---|---|
| With two live replicas and no reference rows, one member's lasting offset stays in the sums unnamed | Two groups give screening nothing to compare |
| With two live replicas, a liar makes the helper see its partners' products in groups of 32 rows | Its whole group becomes suspects |
| If one member holds nearly all of a class in a round, the opened sum is nearly its gradient | The opening rules count rows, not members |
| Masks hide a gradient statistically, not perfectly | They have 20 bits |

**Tests.** Expected failures in `tests/known_issues/test_masked_sums.py`.
