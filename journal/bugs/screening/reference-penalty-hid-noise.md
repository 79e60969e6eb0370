# A reference penalty hid shared noise from the noise screen

- **Found by** an independent model tester: one member of 12 with `shared_noise@0.12` cost up to .0046 AUC against its absence. The margin is .003.
- **Cause.** In [2 of 51 seeds](honest-members-excluded-for-noise.md), the reference screen lowered the member's weight first. The noise screen tested the sum after that penalty,
  and its evidence falls with the weight's square.
- **Fix.** Each member's test restores the weight that the reference screen removed from that member. A small reference restores only the same share as for the noise penalties.
- **Result.** On regional-12, seed 32 rises from .9620 to .9668; the member's absence gives .9659. With `fedauc simulate`, seeds 32 and 47 end at .9660 and .9664,
  and the member is named. An honest job with seed 32 has .9663. The other 49 seeds were not repeated.
- **Tests.** `test_reference_penalty_does_not_hide_noise` and `tests/screening/test_shared_noise_weight.py`.

**Cost,** in process, on seeds 31001 to 31006, which tuned nothing. None of these jobs named an honest member. flights, wide-1000 and two replicas were not run.

| Jobs | Pairs | Change of the AUC |
|---|---|---|
| Honest: regional-12, -noisy and -300, with 250 to 5,000 reference fraud rows, or slow holders of patterns that the reference lacks | 28 | None |
| Large set, four attacks: regional-12 and regional-noisy | 12 | -.0008 to +.0012 |
| Large set, three attacks: regional-300 | 15 | -.0036 to +.0012; mean -.0004, with a standard error of .0004 |

Under those attacks on regional-300, honest members keep about 1.5% less of their weight, and 5.5% at worst. In two runs with padded label flips,
the lowest AUC of a rare pattern fell from .99 to .95 and .96.

**Still open.** With 250 reference fraud rows, seed 23102 of regional-300 loses .0262 to padded label flips (.0280 before), against a margin of .025.
Those members' absence costs .0296, so excluding them cannot meet that margin. That seed's honest job names one member, before and after this change.
`tests/known_issues/test_small_reference.py` has a small consortium whose honest job does so too.
