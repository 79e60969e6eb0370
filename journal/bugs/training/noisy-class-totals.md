# Strong noise gave all leaves a residual of one sign

**Cause.** The boosting stage scales both classes' sums to equal totals, which it takes from the root's noisy cells. With noise near the total, their ratio was wrong,
and every leaf passed its significance test.

**Fix.** The totals' difference shrinks by three standard deviations of its noise. Cells are the AUC's change in 30 rounds: the worst of eight seeds, and the median.

| Noise, in row norms | Before | After |
|---|---|---|
| 10 | .178 (.190) | .192 (.194) |
| 30 | -.026 (.012) | .015 (.041) |
| 100 | -.134 (-.035) | -.000 (.007) |

**Test.** `test_strong_noise_does_not_harm_the_network`, which now has three seeds and four noise levels.
