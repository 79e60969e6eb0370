# Clipping legitimate rows removed most of the recall

- **Found by** the quality benchmark on fresh tables ([row-hiding-limits.md](row-hiding-limits.md)).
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

The last two were not adopted. They change every member's gradient, so the row-recovery fits would have to be adapted and repeated.
