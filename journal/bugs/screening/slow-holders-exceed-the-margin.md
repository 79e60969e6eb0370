# A large set can exceed the margin with slow fraud holders, or in a short job (open)

**Found by** an independent model tester, with `fedauc simulate` on regional-300 and seed 41004. Slow honest members held 31% of the fraud rows, and 15 hostile ones ran
`targeted_false_fraud`, `count_inflation` and `fraud_batch_size@100`. One of four such runs lost .0171 against all honest, where the margin is .017. Four runs with another attack met it.
In one process, the loss was .0175. It is now .0127, or .0152 without the false batch size. Those members' absence costs .0050.
One new run of `fedauc simulate` ended at .9617, against .9543 to .9566 in the four earlier ones. No change was aimed at this case.

**Cause.** Without the slow members, the fraud sum has under 32,000 rows, so its rows are clipped and it gets noise. [Screening is weaker in such sums](false-patterns-keep-weight.md).
With `sum_noise = 0`, the attacked job has .9665 instead of .9586, and the hostile weight is .10 instead of .20. The noise protects the members' rows, so it stays.

| Failed attempt | AUC under attack, seeds 41004; 51001 |
|---|---|
| Unchanged. All honest has .9713; .9732 | .9586; .9652 |
| The high-loss threshold follows the clipping, for updates with overlapping scores and a higher loss in both classes. It [names honest members](false-patterns-keep-weight.md) | .9594; .9653 |
| It follows the clipping for all updates, while `bias_ratio` exceeds 2 | .9560; .9636 |
| [The exact discrepancy](hostile-member-limits.md) | .9573; .9648 |

**Short jobs lose more.** With 300 members, 160,000 rows and 5,138 reference fraud rows, the same attack costs .0155 with `rounds = 12` and .0206 with `rounds = 6`.
The latter job loses .0187 without slow members too. After later changes to training, it loses .0178 with them.
Those runs precede the [fix of clipping's bias](clipping-limit-exceeds-the-margin.md), which does not fix this. With it, the job of six rounds loses .0133 with seed 41004,
but two of the seeds 41004-41045 exceed the margin: .0191 with 41018, and .0182. So the test also runs 41018, which lost .0180 before.
The mean loss of the seeds 41010-41029 is .0106, and was .0104.

**Test.** `tests/screening/test_slow_holder_margin.py` has the job of six rounds. Both of its seeds meet the margin since the
[step's limit follows the noise](../../decisions/noise-below-the-screen.md).

**Later runs.** The test's job met the margin with each of 103 seeds: 41004-41105 and 41110. The mean loss is .0092, with a standard deviation of .0031.
The worst are .0168 with 41031, and .0160 with 41018, so another seed may still exceed it. No expected failure was found.
With 100 members and 60,000 or 120,000 rows, the first seven and six of those seeds lost at most .0061.
