# What the masked sum does not hide or screen (open)

**Found by** reviews of [masking](../../decisions/masking.md) and of [the shorter masks](../../decisions/upload-size.md). `tests/known_issues/test_masked_sums.py` has the expected failures.
[dominated-sums.md](../training/dominated-sums.md) covers a sum of one member.

## Two live replicas: a liar's partners are screened in groups of 32

The helper then knows the vectors, so groups have 512 rows, and a class of under 1,024 rows is one group. No rule can keep that size and exclude a liar:

- Every member of a group has the same products, so one group says nothing about who lied. A second group, or a sum without some members, has under 512 rows on one side.
- Products are linear, and the sum is opened. So the products of a suspect's group also give those of all other rows together, however few they are.
  That is why the other members' last group can have under 512 rows: merging it elsewhere would hide nothing.
- Without small groups, the liar voids every sum, as [nine members did](../screening/members-take-turns-to-void-sums.md).

A larger class has several groups, but each liar voids 512 rows, and 5% of small members reach every group. A private norm check by two parties would
avoid all of this; it needs a dealer or more round trips, and was not built. The exposure ends when the third replica returns.

**Failed attempt: noise instead of rows.** The leader can add noise to a small group's products, so that they reveal as much of one row as those of 512 rows do. `experiments/noisy_groups.py`
simulates that. All 54 tests of suspects and of naming with two replicas pass with it. But any attacker can make itself a suspect, and is then screened through that noise:

| 60 members, all suspects; mean of seeds 0 to 2 | AUC | With the noise | Hostile weight | With the noise |
|---|---|---|---|---|
| All honest | .9109 | .9116 | | |
| `ipm`, or `sign_flip` | .9090 | .9090 | 0 | 0 |
| `shared_noise` | .9096 | .9102 | .37 | .42 |
| `separate_patterns@0.15` | .9096 | .9079 | .44 | .60 |

The margin with two replicas has no slack for that. The noise also takes its scale from the reference's gradients, so it covers neither the boosting stage, which has most rounds, nor a job without a reference.

**Leaving suspects out** works only [for a class of one small group](../screening/small-member-voids-a-holder.md). A class of 720 rows can omit 208 in a round, so nine members that take turns void most sums. And a liar
that has no products of its own is never named. It was not built for that reason.

## Two live replicas and no reference: a lasting offset stays in the sums

With at most two groups and no reference, an offset of ordinary size shows only that the groups differ, not which one is wrong. Three groups or more in every
round would expose each honest job of that size, as in the previous section. So this was left open. Reference rows avoid it.

## Masks hide only statistically

A mask is `U + 64 V`, with `U` uniform below 2^19 and `V` below 2^13. It is nearly triangular, and its largest probability is 2^-19.

**The bound.** Shifting `U` by an integer `q` changes its distribution by a total variation of `|q| / 2^19`, and adding `V` cannot raise that.
So no test tells one masked value from a bare mask with an advantage above `|q| / 2^19`. Over many coordinates and rounds, the Bhattacharyya distances add up.
`benchmarks/privacy/mask_leakage.py` computes them exactly from the mask's distribution, and [upload-size.md](../../decisions/upload-size.md) has the figures.
They are small for small members, but reach 2.9 nats per job for a large one, so the masks are not negligible in a cryptographic sense.

**Why 20 bits cannot be perfect.** Perfect hiding needs a mask whose distribution is the same after a shift by 1. In a ring of 2^32 values, only the uniform one is.
A ring of 2^20 cannot hold the weighted sum.

**Uniform masks were built and measured** in upload-size.md: the median collection of a round took 0.58 s instead of 0.44 s on 1 Gbit/s links, and an upload has 60% more bytes.
They were not restored. The test of uniformity stays as an expected failure, and the passing test checks the triangular distribution that the manual states.
