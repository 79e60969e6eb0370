# Excluding a member turns on clipping, which exceeds the margin

**Found by** an independent model tester. 0.3.0 has it at 24,000 rows, and lost at most 0.002 between 24,000 and 32,000.

**Symptom.** Twenty members hold 34,000 fraud rows. One has a tenth of them, and negates its gradient. The reference has 5,000
fraud rows, so the margin is 0.009. The table has eight normal columns: fraud shifts four by 0.06 to 0.27, and multiplies
a fifth by 1.6. The all-honest AUC is 0.679. Each loss is the median of three jobs with default settings, on real processes.

| Case | Loss | 0.3.0 |
|---|---|---|
| One hostile member | 0.0141; 0.0136 on other rows | -0.0005 |
| The same with 40,000 fraud rows | 0.0001 | |
| The same with 25,500 fraud rows | | 0.0100 |
| No hostile member; four members decline | 0.0120 | 0.0020 |
| 60,000 fraud rows; five of 20 equal members decline | 0.0138 | |
| All honest, 30,000 fraud rows, against `sum_noise = 0` | 0.0109 | 0.0001 |

Tables with an AUC of 0.72 lost 0.007 to 0.011, and those with 0.81 to 0.88 about 0.007, within their margins.
With 1,000 members, 40,000 fraud rows and faults, four of six finished jobs became clipped, and lost 0.006 to 0.010. One was all-honest.

**Cause.** A sum of under `NOISELESS_ROW_COUNT` rows is clipped, and `positive_batch_rows` is 40,000, so a fifth of the weight can take any
consortium below that limit. A fraud row with rare inputs has a large norm, and keeps a small share of its coefficient. A legitimate row with
the same inputs kept a typical row's share, so those inputs looked legitimate. That bias does not fall with the row count.

**Fix.** In an unclipped legitimate sum, a row keeps the share of a fraud row with its norm and score, and at most a typical row's.
The limits, the noise, the fraud rows' gradients and the broadcast are computed as before, and no row's coefficient rises. Row recovery was not fitted again.
On real processes, the table's first case now loses 0.0025 (worst job 0.0060), and its last three 0.0003, 0.0007 and 0.0011.

| Mean AUC of fresh seeds 911-913, in one process | Before | After |
|---|---|---|
| The table above with 30,000; 5,000; 1,000 fraud rows | .6651; .6663; .6716 | .6762; .6759; .6762 |
| With 30,000, and 1,100 in the reference | .6685 | .6794 |
| `synth` with 250; 1,000; 5,000 | .9033; .9180; .9341 | .9023; .9179; .9331 |
| `regional` with 28,000; `cards` with a fraud rate of 0.004 | .9765; .9178 | .9763; .9197 |
| That `regional` under six attacks by a small set: mean; worst job | .9744; .9703 | .9748; .9728 |
| movies | .9742 | .9747 |
| 40% of the fraud rows and 2% of the legitimate rows are equal, seeds 911-914 | .8917 | .8932 |

The `scores` screen still assumes a typical row's share. It named no honest member on nine tables where two members have rare legitimate inputs.
They mostly kept more weight than before, and on two tables one of them kept about 2/16 less.

**Cost.** About 0.001 AUC on two `synth` tables. While only the fraud class is clipped, members and the leader also compute the legitimate rows' norms.
On a busy host, a job in one process took about 1.3 times as long on `synth`, twice on movies, and three times with lookup columns.

**Attempts that were not adopted.** The AUCs are means of two tuning seeds with 30,000 fraud rows: .6621 before, .6784 with the fix, and .6794 with `sum_noise = 0`.

- A limit and noise of 1.5, 2 and 4 times the size gave .6716, .6757 and .6786. But [twice the limit revealed 77 of 4,000 rows](../../decisions/row-hiding-limits.md) at the same ratio of noise to limit.
- A share of at least a half gave .6775, and honest members with rare inputs kept less weight.
- The same share in a clipped legitimate sum, [as tried before](../training/legitimate-clipping-limit.md), failed two tests of `tests/screening/test_margin.py`, also with a share of at least a half.
  On six other seeds, two attacks ended at about the same AUC as without it.

**What remains.** If both classes are clipped, the bias stays, as `tests/known_issues/test_row_clipping.py` shows. With 30,000 legitimate rows, this table loses 0.007 to 0.009
against `sum_noise = 0`. A hostile member that takes both sums under the limit cost 0.0004 to 0.0066 on seven seeds.

**Test.** `tests/training/quality/test_clipping_bias.py`.

**Cost with PyTorch,** measured by an independent model tester in one process. A member's update took 0.13 s instead of 0.024 s with the example network,
and 7.6 s instead of 1.6 s with a small transformer on 30 columns. The latter exceeds the default `slow_member_timeout_seconds`.
