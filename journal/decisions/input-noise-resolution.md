# Input noise hides fine interactions, and stays (open)

**Problem.** covid has an AUC of .74 by default, and .84 without input noise. LightGBM on the same encoded rows has .836.

**Cause.** The table has 640 fraud rows and a weak signal, so the noise on continuous inputs has a deviation of 0.35. Most of the missing signal is an interaction of `age` and `pan_day`
at a finer scale. Even without noise, the network needs about 20 rounds before it begins to find it.

| Inputs without noise, seed 0 | AUC |
|---|---|
| None; all indicators; all continuous inputs | .740; .753; .830 |
| Any one column | .737 to .752 |
| `age` and `pan_day`; any other pair of continuous columns | **.827**; .735 to .752 |

| Continuous noise; mean AUC of seeds 0-2 | covid | admissions | loans | caravan | wages | birds | crashes |
|---|---|---|---|---|---|---|---|
| The default | .744 | .795 | .632 | .772 | .9208 | .8745 | .8740 |
| The same variance on half of the rows | .753 | .796 | .632 | .779 | .9203 | .8750 | .8746 |
| The same variance on a fifth of the rows | .755 | .792 | .629 | .772 | .9201 | .8753 | .8743 |
| 15% of the deviation | .802 | .787 | .628 | .778 | .9200 | .8749 | .8742 |

I expected rows without noise to keep the fine signal, but they regained only a sixth of it. Half of the deviation gave .746 on seed 0, and a quarter .808.

**Why the default stays.** Only a far weaker noise helps. It costs admissions .008, and the noise is also [what hides the rows of small sums](row-hiding-limits.md):
the recoverable part of a gradient nearly doubles without it. Choosing the noise by validation was not built. It needs a second descent of 25 rounds in every job,
because the gain does not show earlier.

**Next.** Trees find this interaction without a change to the network, so measure covid again once there is a boosting stage.
