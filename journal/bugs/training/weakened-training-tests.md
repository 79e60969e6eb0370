# Training tests had become easier

**Found by** a model's review of the project's history.

| Test | Strict form | Result |
|---|---|---|
| Rejected steps, in `tests/training/leader/test_validation.py` | Each of four jobs rejects a step | Restored; 12 of 12 seeds pass |
| The slow member's loss, in `tests/training/test_in_process.py` | Seed 0 alone, as well as the mean | Restored; 12 of 12 seeds pass, and the worst loses .0047 |
| Fixtures with `sum_noise = 0` | The default noise | Restored in four places. One test keeps 0, because it tests the noise that remains then |
| Colluding members are named | With four rows each | [Open](../screening/hostile-member-limits.md) |
| A warm start on reversed labels keeps its AUC | With 300 held-out fraud rows | Restored, after [a fix](warm-start-on-wrong-labels.md) |

[margin-tests-with-noise.md](../screening/margin-tests-with-noise.md) covers the margin's tests.
