# Additive bins, and the AUC gap to LightGBM (not adopted)

## Problem

On wages, searches, census, trees-40 and flights, pooled LightGBM's AUC is 0.007-0.018 above the network's. The
prototype is `experiments/learning/additive_bins.patch`, for commit aceec95. Its figures are in-process means of three seeds,
or of one to four seeds in tuning.

## Options

Tuning gains, in units of .0001:

| Added to the network | wages | searches | census | trees-40 | flights |
|---|---|---|---|---|---|
| A fifth of the continuous noise | -4 | -1 | 3 | 27 | -17 |
| L1 times 0.3 | 0 | -104 | 5 | -291 | -21 |
| Additive quantile bins* | 83 | 94 | 13 | -12 | -1 |
| 1,600 leaves of trees fitted on the reference* | 81 | 78 | 20 | 87 | -12 |
| 4 trees on the residual* | 76 | 51 | 18 | 26 | -6 |
| 300 trees on the residual* | 101 | 87 | 39 | 46 | 8 |

\* Pooled fits on the frozen network. Bins and leaves show their best setting, so they are optimistic.

On wages and searches, the gap is narrow effects of single columns, which four smooth basis functions cannot
express. On census and trees-40 it is mostly interactions. Boosting recovers much of that, but needs one round
per tree level. The gap on flights is unexplained.

The prototype adds 128 equal bins per continuous input to the lookup table, selected before the input noise, under a
group lasso. ONNX scores of a trained model agreed to 5e-7.

| | Default | Bins | LightGBM, stopped on validation rows |
|---|---|---|---|
| wages (tuned on) | .9159 | .9243 | .9268 |
| searches (tuned on) | .7152 | .7247 | .7343 |
| census (tuned on) | .9532 | .9536 | .9574 |
| flights; trees-40 (tuned on) | .9086; .8431 | .9082; .8446 | |
| voters | .8770 | .8788 | .8821 |
| stops; birds; crashes | .8308; .8757; .8755 | .8317; .8765; .8763 | .8321; .8767; .8762 |
| diamonds; movies | .9851; .9717 | .9868; .9717 | .9840; .9711 |
| loans; caravan (both noisy) | .6410; .7645 | .6639; .7620 | |
| cards-150; regional-300; mixed-12 | .8609; .9742; .9336 | .8600; .9734; .9338 | |

The six larger real tables that were not tuned on gain .001. Bins add 1-22% parameters and 5-47% CPU time per round, so they were
not adopted. **Their row-recovery risk is unmeasured,** and `sum_noise` does not cover them.
