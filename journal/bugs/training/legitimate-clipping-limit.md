# Clipping legitimate rows removed most of the recall

- **Found by** the quality benchmark on fresh tables ([row-hiding-limits.md](../../decisions/row-hiding-limits.md)).
- **Symptom.** hotels' recall at 0.1% false positives was .11, and .40 with `sum_noise = 0`.
- **Cause.** Both classes were clipped at their mean coefficient, 1/70 of the tail loss's largest. The top of the ranking was hardly trained.
- **Fix.** The legitimate limit and its noise are multiplied by the sum's legitimate rows per fraud row. A row's largest signal to noise is unchanged.

| Before; after | Seeds | AUC | Recall at 0.1% |
|---|---|---|---|
| hotels | 301-306 | .9462; .9479 | .132; .400 |
| birds | 301-306 | .8701; .8743 | .016; .022 |
| admissions | 301-306 | .7955; .7915 | .030; .023 |
| loans | 307-314 | .6456; .6325 | .018; .026 |
| `synth`, 1,000 fraud and 4,000 legitimate rows | 0-19 | .9178; .9146 | .149; .150 |

Fits of up to 8,000 steps to the last table's legitimate sums recovered 0 rows before and after, and 23 without hiding.
With 4,000 fraud and 16,000 legitimate rows, and [the noise for real rows](noise-for-real-rows.md), fits of 15,000 steps to the 1,021 sums of 30 seeds
recovered 0 of the 1,000 hardest legitimate rows (lowest error 0.35), and 4 fraud rows (0.19). They had no control, and do not infer secret batches.

- **Failed attempts.** Removing the other class's factor gave a recall of .13, and .31 with the higher limit.
- **Test.** `test_limit_and_noise_of_legitimate_rows_follow_the_class_ratio`.
- **Cost.** .020 AUC on covid (means .7569 and .7366, seeds 701-705), .011 to .013 on loans (standard error .005), and .004 on admissions.
  With all fixes of this release, the median recall fell from .031 to .020 on admissions, and from .034 to .026 on crashes; that was not traced to one fix.

**The cause on covid** is not the noise. A fraud row with rare inputs has a large norm and is clipped more, and a legitimate row with the same
inputs no longer is, so those inputs look legitimate. `tests/known_issues/test_row_clipping.py` shows that. The fix stays, because hotels lost three quarters of its recall.

| Means of seeds 701-704 | covid's AUC | hotels' recall |
|---|---|---|
| This fix | .737 | .42 (median of five) |
| The old limit | .753 | |
| A limit of at most the largest coefficient; of at most its 99th percentile | .735; .739 | .38; .33 |
| A legitimate row's factor from its own norm | .749 | .33 |
| The same, but never above a typical row's | .745 | .39 |

## The same share for both classes (not adopted)

`experiments/learning/legitimate_row_shares.patch` regains half of covid's loss and most of loans', **but fails two cases of
`test_attack_stays_within_the_published_margin_with_sum_noise`**: they lose .0107 and .0103, against a limit of .010. With a share of at least the ratio of the two limits,
the medians on seeds 801-805 were as good (covid .7446, loans .6417, hotels' recall .42), but one case lost .0145. Over four seeds of both cases, that variant's mean loss was .0063,
and .0052 without the patch (worst .0083). Whether the difference is chance was not established.

In the patch, if both classes are clipped, a legitimate row keeps only the share of a fraud row with its norm, and never more than a typical row's.
The legitimate limit, and so the noise, also ends at the largest coefficient. Neither raises any row's signal to noise.

| Tuning seeds 1-8 (* 1-5), means | covid's AUC | loans' AUC | hotels' recall |
|---|---|---|---|
| Before*; the old limit; `sum_noise = 0`* | .733; .748; .759 | Not run; .636*; .639 | .39; .07*; .41 |
| Both classes' factors from their own norms* | .742 | .615 | .39 |
| That, with the old limit during the descent* | .743 | .625 | .25 |
| That, with the limit at most the largest coefficient; also halved | .743; .744 | .635; .639 | .40; .35 |
| With that cap, only the legitimate factor; **never above a typical row's** | .743; **.745** | .638; **.638** | .38; **.42** |

Changing the fraud rows' factor too cut the recall of a rare pattern in the tests from .58 to .50. Half or twice the fraud limit gave covid .740 and .744.

| Seeds 801-805, median (worst) | AUC before | AUC after | Recall at 0.1%: before; after |
|---|---|---|---|
| covid | .7332 (.7058) | .7434 (.7314) | .009; .009 |
| hotels | .9469 (.9444) | .9476 (.9441) | .438 (.422); .432 (.362) |
| loans | .6242 (.6122) | .6418 (.6223) | .015; .015 |
| admissions | .7942 (.7900) | .8020 (.7896) | .024; .024 |
| birds | .8742 (.8711) | .8753 (.8740) | .020; .020 |
| pharmacies | .8843 (.8834) | .8852 (.8845) | .005; .005 |
| caravan | .7847 (.7475) | **.7730** (.7639) | .000; .000 |
| `synth`, 1,000 and 4,000 rows | .9149 (.9138) | .9142 (.9119) | .151; .149 |

- **Row recovery.** `fit_sums` with `class_index=1` models the share. 8,000 steps on the 387 legitimate sums of 18 jobs on the last table recovered
  0 of 4,000 rows (lowest error 0.37), and 14 with `sum_noise = 0`. The long fit and the fraud class were not repeated.
- **Cost.** caravan's median AUC fell by .012, and its mean by .003, with a standard error of .010. The mean recall at 0.2 to 1% fell from .031 to .013 there,
  and from .057 to .044 on pharmacies. covid's mean recall at 0.1% fell from .014 to .010, which is under one row.
- **What remains.** With the patch, covid is still .011 below 0.3.0 on its report rows, and .010 above it on its validation rows, which select the weights.
