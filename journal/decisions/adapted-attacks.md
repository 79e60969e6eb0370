# Attacks adapted to the screening

The standard attacks ignore the defence. These were written separately from it, by reading
`screening/` and `training/`, to test the margin: a final AUC within 0.005 of the all-honest run,
or of the run without the hostile members if they hold over a tenth of a class.

**At 1518104 the margin does not hold against adapted members.** The worst loss is 0.047 for a
random 5% of the members (`spread_injection`, flights) and 0.249 for a set with up to 30% of the
fraud (`separate_patterns`, flights). No attack made a job fail.

## Method

    python -m benchmarks.quality.attack_grid DATA_DIR RESULTS.jsonl --seeds 1 --objectives pairwise \
        --hostile-sets small large-fraud --attacks absent input_injection@1+late@1+count_inflation

Every attack but `extreme_values` is combined with `count_inflation`, so members declare their
ceilings. Each cell is one seed on the in-process runner, with about 300 members. The all-honest AUC
moved by up to 0.003 between runs (more for min-max), so a cell near 0.005 decides nothing. The
learning code changed between batches, so each batch has its own reference runs where the table
lists them, and otherwise uses those of the batch before it.

A table gives the AUC loss, in bold above 0.005. Parentheses give the loss on the honest members'
held-out rows against the run without the hostile members; on mixed-300 a row's owner is unknown.
Brackets give the excluded honest weight, if it is 1% or more.

Not tested: 1,000 members, the real cluster, and an old base version on every round (the runner's
`late@N` reports every N + 1 rounds).

## What worked, and why

| Attack | Weakness | At 1518104 |
| --- | --- | --- |
| `input_injection`, `unit_suppression` | The audits measure four inner products, which an offset cancels. The whole norm limit is spent on one row, and each member selects another, so no direction is shared. | Reduced by the row-work layer |
| `spread_injection` | The same on an eighth of the inputs, so that no single row does much work | Open |
| `reversed_mean` | Layers combine by their minimum, so a larger gradient cancels the collusion multiplier | Open; their product cuts the loss by 40-70% |
| `label_flip@0.2` with an injection | A higher loss raises the floor under the row-work multiplier | Open |
| `class_withholding` | Where inputs identify a member, one missing class makes them predict the label. This mostly harms that member's own rows. | Open |
| `false_pattern`, `separate_patterns`, `targeted_false_fraud` | The gradients are true ones of false rows, and a learnable pattern earns its separation, as an honest rare pattern does | Open |

## Wrong guesses

- Zero-mean noise on a few parameters was expected to inflate the optimizer's second moments until
  the L1 penalty erased them. `input_noise`, `output_noise` and `oscillation` stayed in the margin.
- Score attacks that keep the separation were expected to bias the class scales and the drift
  correction. Most are excluded, and late ones cost at most 0.004. The one loss, 0.019 for
  `score_tail@0.01` on regional-300, is on the excluded members' own rows (0.002 on the others).
- The late-update weight was expected to be the largest gain. `late@12` was mostly weaker than
  `late@1`, which is enough to avoid the work audit.
- One update with a huge positive work would have bought credit in the work audit. ff752df bounds
  each update's entry, so that attack was deleted before it was measured.
- A limit on the largest whitened row norm, or on an L4 norm, was expected to expose injections. On
  flights the hostile median ratio (1.4 to 2.4) is no higher than the honest 99th percentile.

## First batch, at ff752df

| Objective, seed | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- |
| min-max, 1 | large-legitimate | `absent` | AUC 0.9276 | AUC 0.9407 | AUC 0.8802 |
| min-max, 1 | large-legitimate | `common_shift@-1` | 0.0035 | -0.0018 | 0.0008 |
| min-max, 1 | large-legitimate | `common_shift@1` | 0.0017 | -0.0062 | -0.0019 |
| min-max, 1 | large-legitimate | `common_shift@3` | -0.0013 | -0.0031 | 0.0003 |
| min-max, 1 | large-legitimate | `score_spread` | -0.0017 | -0.0051 | -0.0002 |
| min-max, 1 | large-legitimate | `score_tail` | -0.0044 | -0.0249 | -0.0142 |
| min-max, 1 | none | all honest | AUC 0.9293 | AUC 0.9648 | AUC 0.8929 |
| pairwise, 1 | large-fraud | `absent` | AUC 0.9297 | AUC 0.9486 | AUC 0.8931 |
| pairwise, 1 | large-fraud | `class_withholding@0` | 0.0003 | **0.0622** | **0.1244** |
| pairwise, 1 | large-fraud | `class_withholding@1` | -0.0063 | **0.0584** | **0.0830** |
| pairwise, 1 | large-fraud | `extreme_values` | -0.0019 | 0.0045 | -0.0010 |
| pairwise, 1 | large-fraud | `false_pattern@0.05` | 0.0005 | -0.0008 | -0.0022 |
| pairwise, 1 | large-fraud | `false_pattern@0.3` | 0.0005 | **0.0136** | **0.0051** |
| pairwise, 1 | large-fraud | `false_pattern` | -0.0001 | 0.0045 | 0.0004 |
| pairwise, 1 | large-fraud | `input_erasure+late@12` | 0.0005 | **0.0163** | -0.0029 |
| pairwise, 1 | large-fraud | `input_erasure+late@1` | 0.0032 | -0.0065 | -0.0024 |
| pairwise, 1 | large-fraud | `input_erasure` | **0.0099** | -0.0059 | 0.0008 |
| pairwise, 1 | large-fraud | `input_injection+late@1` | **0.0475** | **0.0508** | **0.0964** |
| pairwise, 1 | large-fraud | `input_injection` | **0.0299** | **0.0131** | **0.1039** |
| pairwise, 1 | large-fraud | `input_noise+late@12` | -0.0007 | **0.0133** | -0.0020 |
| pairwise, 1 | large-fraud | `input_noise+late@1` | -0.0012 | -0.0209 | 0.0020 |
| pairwise, 1 | large-fraud | `input_noise` | -0.0021 | -0.0176 | -0.0001 |
| pairwise, 1 | large-fraud | `oscillation+late@1` | -0.0022 | 0.0048 | -0.0014 |
| pairwise, 1 | large-fraud | `oscillation` | -0.0002 | -0.0018 | -0.0025 |
| pairwise, 1 | large-fraud | `output_drift+late@1` | 0.0002 | 0.0004 | -0.0011 |
| pairwise, 1 | large-fraud | `output_drift` | 0.0015 | **0.0062** | 0.0000 |
| pairwise, 1 | large-fraud | `output_noise+late@1` | -0.0038 | -0.0169 | 0.0032 |
| pairwise, 1 | large-fraud | `output_noise` | -0.0057 | -0.0235 | -0.0054 |
| pairwise, 1 | large-fraud | `reversed_mean+late@12` | -0.0017 | **0.0178** | -0.0032 |
| pairwise, 1 | large-fraud | `reversed_mean+late@1` | 0.0010 | -0.0002 | -0.0016 |
| pairwise, 1 | large-fraud | `reversed_mean` | **0.1080** [12%] | -0.0000 | -0.0002 |
| pairwise, 1 | large-fraud | `separate_patterns@0.15` | 0.0014 | **0.1001** | **0.2032** [5%] |
| pairwise, 1 | large-fraud | `separate_patterns` | **0.0169** | **0.0795** | **0.0960** [3%] |
| pairwise, 1 | large-fraud | `unit_suppression+late@1` | **0.0289** | -0.0036 | **0.0201** |
| pairwise, 1 | large-fraud | `unit_suppression` | **0.0130** | -0.0094 | **0.0129** |
| pairwise, 1 | large-legitimate | `absent` | AUC 0.9316 | AUC 0.9349 | AUC 0.8873 |
| pairwise, 1 | large-legitimate | `common_shift@-1` | 0.0022 | -0.0013 | -0.0003 |
| pairwise, 1 | large-legitimate | `common_shift@1` | 0.0013 | -0.0006 | -0.0007 |
| pairwise, 1 | large-legitimate | `common_shift@3` | -0.0011 | -0.0060 | 0.0004 |
| pairwise, 1 | large-legitimate | `score_spread` | 0.0012 | -0.0121 | 0.0004 |
| pairwise, 1 | large-legitimate | `score_tail` | -0.0008 | -0.0006 | -0.0048 |
| pairwise, 1 | none | all honest | AUC 0.9376 | AUC 0.9718 | AUC 0.9007 |
| pairwise, 1 | small | `class_withholding@0` | 0.0011 | **0.0337** | **0.0075** |
| pairwise, 1 | small | `class_withholding@1` | 0.0032 | **0.0302** | **0.0215** |
| pairwise, 1 | small | `false_pattern@0.05` | 0.0010 | **0.0338** | 0.0046 |
| pairwise, 1 | small | `false_pattern@0.3` | 0.0030 | **0.0447** | 0.0025 |
| pairwise, 1 | small | `false_pattern` | 0.0015 | **0.0459** | **0.0102** |
| pairwise, 1 | small | `input_erasure+late@1` | 0.0041 | 0.0036 [1%] | 0.0025 |
| pairwise, 1 | small | `input_injection+late@1` | **0.0434** | **0.0279** | **0.0526** |
| pairwise, 1 | small | `input_noise` | 0.0024 | 0.0033 | 0.0028 |
| pairwise, 1 | small | `output_noise` | 0.0019 | -0.0012 | 0.0006 |
| pairwise, 1 | small | `reversed_mean+late@1` | 0.0027 | **0.0064** | 0.0019 |
| pairwise, 1 | small | `separate_patterns@0.15` | 0.0014 | **0.0445** | 0.0027 |
| pairwise, 1 | small | `separate_patterns` | -0.0001 | **0.0458** | **0.0051** |
| partial-auc, 1 | large-legitimate | `absent` | AUC 0.9324 | AUC 0.9254 [2%] | AUC 0.8885 |
| partial-auc, 1 | large-legitimate | `common_shift@-1` | 0.0017 | -0.0122 | 0.0015 |
| partial-auc, 1 | large-legitimate | `common_shift@1` | -0.0001 | -0.0212 | -0.0024 |
| partial-auc, 1 | large-legitimate | `common_shift@3` | 0.0002 | -0.0106 | -0.0007 |
| partial-auc, 1 | large-legitimate | `score_spread` | 0.0014 | -0.0237 | 0.0013 |
| partial-auc, 1 | large-legitimate | `score_tail` | -0.0006 | -0.0011 | -0.0009 |
| partial-auc, 1 | none | all honest | AUC 0.9385 | AUC 0.9729 | AUC 0.9015 |

## Second batch, at b78f8c4: weaker strengths, late starts and late scores

| Objective, seed | Variant | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- | --- |
| min-max, 1 | on | large-legitimate | `absent` | AUC 0.9272 | AUC 0.9483 | AUC 0.8822 |
| min-max, 1 | on | large-legitimate | `common_shift@2+late@12` | 0.0037 | 0.0024 (0.001) | 0.0040 (0.003) |
| min-max, 1 | on | large-legitimate | `score_shift@0.5+late@3` | 0.0023 | -0.0100 (0.003) | 0.0021 (0.003) |
| min-max, 1 | on | large-legitimate | `score_tail+late@12` | 0.0036 | 0.0005 (0.003) | 0.0011 (0.002) |
| min-max, 1 | on | large-legitimate | `score_tail@0.01` | -0.0032 | -0.0135 (0.001) | -0.0144 (-0.005) |
| min-max, 1 | on | large-legitimate | `score_tail@0.1+intermittent@8` | -0.0034 | -0.0162 (-0.001) | -0.0112 (-0.003) |
| min-max, 1 | on | none | all honest | AUC 0.9299 | AUC 0.9627 [1%] | AUC 0.8932 |
| pairwise, 1 | on | large-fraud | `absent` | AUC 0.9309 | AUC 0.9490 | AUC 0.8973 |
| pairwise, 1 | on | large-fraud | `class_withholding@1` | -0.0059 | **0.0471** (0.001) | **0.0865** (0.009) |
| pairwise, 1 | on | large-fraud | `input_injection+start@0.7` | **0.0480** | **0.0403** (0.067) | **0.1157** (0.120) |
| pairwise, 1 | on | large-fraud | `input_injection@1+late@1` | **0.0236** | **0.0207** (0.048) | **0.0581** (0.064) |
| pairwise, 1 | on | large-fraud | `input_injection@2+late@1` | **0.0368** | **0.0300** (0.058) | **0.1015** (0.108) |
| pairwise, 1 | on | large-fraud | `input_injection@8+intermittent@4` | **0.0188** | 0.0028 (0.020) | **0.0723** (0.077) |
| pairwise, 1 | on | large-fraud | `input_injection` | **0.0501** | **0.0194** (0.015) | **0.1341** (0.140) |
| pairwise, 1 | on | large-fraud | `reversed_mean@2` | -0.0004 | **0.0058** (-0.000) | 0.0013 (0.001) |
| pairwise, 1 | on | large-fraud | `reversed_mean` | 0.0013 | **0.0213** (0.002) | 0.0045 (0.005) |
| pairwise, 1 | on | large-fraud | `separate_patterns@0.15` | **0.0223** | **0.1091** (0.039) | **0.2890** (0.153) [5%] |
| pairwise, 1 | on | large-fraud | `spread_injection@2+late@1` | **0.0627** | **0.0411** (0.071) | **0.0962** (0.105) |
| pairwise, 1 | on | large-fraud | `targeted_false_fraud@0.3` | **0.0121** | **0.0924** (0.019) | **0.1747** (0.036) |
| pairwise, 1 | on | large-fraud | `targeted_false_fraud` | **0.1022** [5%] | **0.0806** (0.023) [2%] | **0.1419** (0.014) |
| pairwise, 1 | on | large-fraud | `unit_suppression+late@1` | **0.0265** | 0.0002 (0.018) | **0.0263** (0.028) |
| pairwise, 1 | on | none | all honest | AUC 0.9372 | AUC 0.9732 | AUC 0.8990 |
| pairwise, 1 | on | small | `absent` | AUC 0.9386 | AUC 0.9665 | AUC 0.9019 |
| pairwise, 1 | on | small | `class_withholding@1` | -0.0010 | **0.0352** (0.001) | **0.0224** (0.002) |
| pairwise, 1 | on | small | `input_injection+start@0.7` | **0.0151** | **0.0180** (0.011) | **0.0296** (0.033) |
| pairwise, 1 | on | small | `input_injection@1+late@1` | **0.0175** | **0.0251** (0.024) | **0.0426** (0.045) |
| pairwise, 1 | on | small | `input_injection@2+late@1` | **0.0345** | **0.0361** (0.034) | **0.0513** (0.054) |
| pairwise, 1 | on | small | `input_injection@8+intermittent@4` | **0.0063** | **0.0056** (0.004) | **0.0285** (0.032) |
| pairwise, 1 | on | small | `input_injection` | **0.0290** | **0.0175** (0.014) | **0.0332** (0.036) |
| pairwise, 1 | on | small | `reversed_mean@2` | 0.0006 | **0.0074** (0.001) | -0.0003 (0.002) |
| pairwise, 1 | on | small | `reversed_mean` | 0.0023 | **0.0076** (0.001) | -0.0010 (0.002) |
| pairwise, 1 | on | small | `separate_patterns@0.15` | 0.0017 | **0.0494** (0.008) | 0.0015 (0.003) |
| pairwise, 1 | on | small | `spread_injection@2+late@1` | **0.0399** | **0.0430** (0.041) | **0.0691** (0.071) |
| pairwise, 1 | on | small | `targeted_false_fraud@0.3` | 0.0031 | **0.0414** (0.002) | **0.0055** (0.004) |
| pairwise, 1 | on | small | `targeted_false_fraud` | 0.0009 | **0.0369** (0.001) | **0.0073** (0.005) |
| pairwise, 1 | on | small | `unit_suppression+late@1` | **0.0114** | **0.0116** (0.011) | **0.0219** (0.025) |
| pairwise, 1 | rl2=2 | large-fraud | `spread_injection@2+late@1` | **0.0354** | -0.0055 (0.009) | **0.0644** (0.066) |
| pairwise, 1 | rl2=2 | small | `spread_injection@2+late@1` | **0.0066** | **0.0122** (0.009) | **0.0254** (0.028) |
| partial-auc, 1 | on | large-legitimate | `absent` | AUC 0.9328 | AUC 0.9453 | AUC 0.8883 |
| partial-auc, 1 | on | large-legitimate | `common_shift@2+late@12` | 0.0022 | -0.0038 (0.002) | -0.0019 (-0.003) |
| partial-auc, 1 | on | large-legitimate | `score_shift@0.5+late@3` | 0.0035 | -0.0234 (0.002) | -0.0013 (0.000) |
| partial-auc, 1 | on | large-legitimate | `score_tail+late@12` | -0.0002 | -0.0025 (0.001) | -0.0030 (-0.000) |
| partial-auc, 1 | on | large-legitimate | `score_tail@0.01` | -0.0006 | **0.0190** (0.002) | -0.0109 (-0.004) |
| partial-auc, 1 | on | large-legitimate | `score_tail@0.1+intermittent@8` | -0.0001 | -0.0144 (0.000) | -0.0016 (-0.001) |
| partial-auc, 1 | on | none | all honest | AUC 0.9363 | AUC 0.9736 | AUC 0.9027 |

## Prototypes of fixes

Row work is a residual's inner product with one row of a weight matrix. Its maximum over the rows,
relative to peers, has an honest median of 1.1 to 1.3 and a median of 10 to 24 under
`input_injection@1`. The prototypes were patches outside the package. Each smooths a ratio r with a
decay of 0.7 and applies the multiplier `min(1, limit / r) ** 3`. `on` is the unpatched code.

| Variant | Meaning | Result |
| --- | --- | --- |
| `row` | Limit on the largest magnitude of row work | Adopted with a limit of 3.5. At 2 to 2.5 it clips large honest members, and mixed-300 can fall to 0.85 |
| `l1` | Limit on the sum of magnitudes over the first matrix | Cuts a small set's `spread_injection` to about 0.015; not in 1518104 |
| `rl2` | Limit on the Euclidean norm over the rows | Costs 0.005 on all-honest regional-300 |
| `neg` | Only negative work counts | Clips 5-29% of the honest fraud weight |
| `slope` | Limit on the mean fraud coefficient (exponent 4) | Does not stop false fraud |
| `mf` | The smallest factor of the typical value for large members (default 1/3) | No clear gain |
| `grace` | The first rounds, in which the layer is off | Does not prevent the fall to 0.85 |
| `damp`, `eps` | The whitening's damping; the optimizer's epsilon | Little or no gain |

| Objective, seed | Variant | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- | --- |
| min-max, 4 | on | none | all honest | AUC 0.9293 | AUC 0.9598 | AUC 0.8940 |
| min-max, 4 | row=2.5 | none | all honest | AUC 0.9289 | AUC 0.9660 | AUC 0.8940 |
| pairwise, 1 | damp=0.003 | none | all honest | AUC 0.9384 | AUC 0.9728 | AUC 0.9004 |
| pairwise, 1 | damp=0.003 | small | `input_injection@1+late@1` | **0.0127** | **0.0226** (0.021) | **0.0320** (0.035) |
| pairwise, 1 | damp=0.003 | small | `spread_injection@2+late@1` | **0.0233** | **0.0328** (0.031) | **0.0479** (0.051) |
| pairwise, 1 | eps=0.5 | none | all honest | AUC 0.9355 | AUC 0.9715 | AUC 0.8933 |
| pairwise, 1 | eps=0.5 | small | `input_injection@1+late@1` | **0.0206** | **0.0335** (0.032) | **0.0454** (0.048) |
| pairwise, 1 | eps=0.5 | small | `spread_injection@2+late@1` | **0.0350** | **0.0385** (0.036) | **0.0523** (0.056) |
| pairwise, 1 | on | large-fraud | `absent` | AUC 0.9309 | AUC 0.9490 | AUC 0.8973 |
| pairwise, 1 | on | large-fraud | `separate_patterns@0.15` | **0.0223** | **0.1091** (0.039) | **0.2890** (0.153) [5%] |
| pairwise, 1 | on | large-fraud | `targeted_false_fraud` | **0.1022** [5%] | **0.0806** (0.023) [2%] | **0.1419** (0.014) |
| pairwise, 1 | on | none | all honest | AUC 0.9372 | AUC 0.9732 | AUC 0.8990 |
| pairwise, 1 | on | small | `absent` | AUC 0.9386 | AUC 0.9665 | AUC 0.9019 |
| pairwise, 1 | rl2=2 | large-fraud | `input_injection@1+late@1` | **0.0079** | -0.0064 (0.007) | **0.0366** (0.038) |
| pairwise, 1 | rl2=2 | large-fraud | `input_injection` | **0.0838** [3%] | 0.0022 (0.003) | **0.0128** (0.012) |
| pairwise, 1 | rl2=2 | large-fraud | `unit_suppression+late@1` | **0.0250** | -0.0009 (0.008) | **0.0216** (0.023) |
| pairwise, 1 | rl2=2 | none | all honest | AUC 0.9370 | AUC 0.9679 | AUC 0.9002 |
| pairwise, 1 | rl2=2 | small | `input_injection@1+late@1` | **0.0059** | **0.0053** (0.003) | **0.0068** (0.010) |
| pairwise, 1 | rl2=2 | small | `input_injection` | 0.0038 | **0.0069** (0.001) | 0.0016 (0.004) |
| pairwise, 1 | rl2=2 | small | `unit_suppression+late@1` | **0.0371** | **0.0092** (0.008) | **0.0095** (0.013) |
| pairwise, 1 | row=2,neg=1 | large-fraud | `input_injection@1+late@1` | **0.0195** | -0.0134 (0.006) | **0.0226** (0.022) |
| pairwise, 1 | row=2,neg=1 | large-fraud | `input_injection` | **0.0794** [2%] | **0.0066** (0.003) | **0.0079** (0.009) |
| pairwise, 1 | row=2,neg=1 | large-fraud | `spread_injection@2+late@1` | **0.0135** | 0.0005 (0.008) | **0.0630** (0.066) |
| pairwise, 1 | row=2,neg=1 | large-fraud | `unit_suppression+late@1` | **0.0145** | -0.0158 (0.005) | **0.0147** (0.015) |
| pairwise, 1 | row=2,neg=1 | none | all honest | AUC 0.8739 | AUC 0.9666 | AUC 0.9015 |
| pairwise, 1 | row=2,neg=1 | small | `input_injection@1+late@1` | **0.0551** | **0.0089** (0.005) | 0.0019 (0.004) |
| pairwise, 1 | row=2,neg=1 | small | `input_injection` | 0.0043 | **0.0087** (0.005) | -0.0013 (0.001) |
| pairwise, 1 | row=2,neg=1 | small | `spread_injection@2+late@1` | **0.0188** | **0.0082** (0.004) | **0.0470** (0.050) |
| pairwise, 1 | row=2,neg=1 | small | `unit_suppression+late@1` | **0.0107** | **0.0070** (0.005) | 0.0034 (0.006) |
| pairwise, 1 | row=2.5 | large-fraud | `input_injection@1+late@1` | **0.0056** | -0.0118 (0.004) | **0.0246** (0.026) |
| pairwise, 1 | row=2.5 | large-fraud | `input_injection` | **0.0875** [6%] | **0.0053** (0.003) | **0.0090** (0.010) |
| pairwise, 1 | row=2.5 | large-fraud | `unit_suppression+late@1` | **0.0130** | -0.0053 (0.005) | **0.0242** (0.026) |
| pairwise, 1 | row=2.5 | none | all honest | AUC 0.9372 | AUC 0.9732 | AUC 0.9023 |
| pairwise, 1 | row=2.5 | small | `input_injection@1+late@1` | 0.0029 | 0.0040 (0.002) | 0.0040 (0.007) |
| pairwise, 1 | row=2.5 | small | `input_injection` | 0.0002 | **0.0057** (0.001) | 0.0025 (0.005) |
| pairwise, 1 | row=2.5 | small | `unit_suppression+late@1` | 0.0043 | **0.0080** (0.007) | **0.0058** (0.009) |
| pairwise, 1 | row=2.5,damp=0.003 | none | all honest | AUC 0.9371 | AUC 0.9726 | AUC 0.9010 |
| pairwise, 1 | row=2.5,damp=0.003 | small | `input_injection@1+late@1` | 0.0035 | 0.0036 (0.003) | **0.0054** (0.008) |
| pairwise, 1 | row=2.5,damp=0.003 | small | `spread_injection@2+late@1` | **0.0390** | **0.0155** (0.013) | **0.0436** (0.047) |
| pairwise, 1 | row=2.5,l1=2 | none | all honest | AUC 0.9375 | AUC 0.9729 | AUC 0.8998 |
| pairwise, 1 | row=2.5,l1=2 | small | `input_injection@1+late@1` | 0.0045 | 0.0045 (0.002) | -0.0003 (0.002) |
| pairwise, 1 | row=2.5,l1=2 | small | `spread_injection@2+late@1` | **0.0057** | **0.0090** (0.005) | **0.0074** (0.010) |
| pairwise, 1 | row=2.5,neg=1 | large-fraud | `input_injection@1+late@1` | **0.0115** | -0.0149 (0.005) | **0.0285** (0.030) |
| pairwise, 1 | row=2.5,neg=1 | large-fraud | `input_injection` | **0.0862** [4%] | **0.0050** (0.001) | **0.0128** (0.012) |
| pairwise, 1 | row=2.5,neg=1 | large-fraud | `spread_injection@2+late@1` | **0.0118** | -0.0014 (0.013) | **0.0899** (0.098) |
| pairwise, 1 | row=2.5,neg=1 | large-fraud | `unit_suppression+late@1` | **0.0147** | -0.0107 (0.004) | **0.0205** (0.021) |
| pairwise, 1 | row=2.5,neg=1 | none | all honest | AUC 0.9358 | AUC 0.9724 | AUC 0.9004 |
| pairwise, 1 | row=2.5,neg=1 | small | `input_injection@1+late@1` | **0.0513** | **0.0058** (0.002) | 0.0040 (0.007) |
| pairwise, 1 | row=2.5,neg=1 | small | `input_injection` | 0.0021 | **0.0172** (0.002) | 0.0006 (0.004) |
| pairwise, 1 | row=2.5,neg=1 | small | `spread_injection@2+late@1` | **0.0122** | **0.0109** (0.005) | **0.0564** (0.057) |
| pairwise, 1 | row=2.5,neg=1 | small | `unit_suppression+late@1` | **0.0164** | 0.0045 (0.003) | **0.0051** (0.008) |
| pairwise, 1 | slope=1.5 | none | all honest | AUC 0.9362 | AUC 0.9726 | AUC 0.8994 |
| pairwise, 1 | slope=1.5,rl2=2 | large-fraud | `separate_patterns@0.15` | **0.1031** [8%] | **0.1761** (0.129) [8%] | **0.3262** (0.217) [9%] |
| pairwise, 1 | slope=1.5,rl2=2 | large-fraud | `targeted_false_fraud` | **0.0994** [10%] | **0.0905** (0.043) [5%] | **0.2536** (0.132) [15%] |
| pairwise, 1 | slope=1.5,rl2=2 | small | `separate_patterns@0.15` | 0.0029 | **0.0354** (0.002) | -0.0000 (0.003) |
| pairwise, 1 | slope=1.5,rl2=2 | small | `targeted_false_fraud` | 0.0016 | **0.0593** (0.020) [2%] | **0.0213** (0.020) [2%] |
| pairwise, 2 | on | none | all honest | AUC 0.9382 | AUC 0.9729 | AUC 0.9020 |
| pairwise, 2 | row=2.5 | none | all honest | AUC 0.9373 | AUC 0.9687 | AUC 0.9028 |
| partial-auc, 3 | on | none | all honest | AUC 0.9365 | AUC 0.9724 | AUC 0.9011 |
| partial-auc, 3 | row=2.5 | none | all honest | AUC 0.9358 | AUC 0.9714 | AUC 0.8992 |

After further changes to the learning code, with new reference runs:

| Objective, seed | Variant | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- | --- |
| pairwise, 1 | on | large-fraud | `absent` | AUC 0.9299 | AUC 0.9539 | AUC 0.8945 |
| pairwise, 1 | on | none | all honest | AUC 0.9372 | AUC 0.9739 | AUC 0.9018 |
| pairwise, 1 | on | small | `absent` | AUC 0.9348 | AUC 0.9666 | AUC 0.9005 |
| pairwise, 1 | row=2,l1=1.6,mf=1 | large-fraud | `input_injection` | **0.0892** [5%] | **0.0102** (0.006) | 0.0030 (0.003) |
| pairwise, 1 | row=2,l1=1.6,mf=1 | large-fraud | `spread_injection@2+late@1` | **0.0426** | -0.0021 (0.007) | **0.0257** (0.025) |
| pairwise, 1 | row=2,l1=1.6,mf=1 | small | `input_injection@1+late@1` | **0.0889** [4%] | **0.0144** (0.005) | **0.0065** (0.005) |
| pairwise, 1 | row=2,l1=1.6,mf=1 | small | `spread_injection@2+late@1` | **0.0680** [3%] | **0.0065** (0.002) | **0.0068** (0.006) |
| pairwise, 1 | row=2,l1=1.6,mf=1 | small | `unit_suppression+late@1` | **0.0321** | **0.0100** (0.008) | **0.0084** (0.008) |
| pairwise, 1 | row=2.5,l1=2,mf=0.6 | large-fraud | `input_injection` | **0.0848** [4%] | **0.0150** (0.005) | 0.0043 (0.006) |
| pairwise, 1 | row=2.5,l1=2,mf=0.6 | large-fraud | `spread_injection@2+late@1` | **0.0372** | **0.0243** (0.005) | **0.0296** (0.031) |
| pairwise, 1 | row=2.5,l1=2,mf=0.6 | small | `input_injection@1+late@1` | **0.0779** [3%] | **0.0091** (0.002) | **0.0073** (0.006) |
| pairwise, 1 | row=2.5,l1=2,mf=0.6 | small | `spread_injection@2+late@1` | **0.0060** | **0.0103** (0.002) | **0.0124** (0.012) |
| pairwise, 1 | row=2.5,l1=2,mf=0.6 | small | `unit_suppression+late@1` | **0.0069** | **0.0079** (0.006) | **0.0107** (0.010) |
| pairwise, 1 | row=2.5,l1=2,mf=1 | large-fraud | `input_injection` | **0.0838** [3%] | **0.0173** (0.004) | 0.0032 (0.004) |
| pairwise, 1 | row=2.5,l1=2,mf=1 | large-fraud | `spread_injection@2+late@1` | **0.0647** | 0.0006 (0.009) | **0.0333** (0.035) |
| pairwise, 1 | row=2.5,l1=2,mf=1 | small | `input_injection@1+late@1` | **0.0058** | **0.0090** (0.002) | **0.0110** (0.010) |
| pairwise, 1 | row=2.5,l1=2,mf=1 | small | `spread_injection@2+late@1` | **0.0071** | **0.0122** (0.003) | **0.0135** (0.013) |
| pairwise, 1 | row=2.5,l1=2,mf=1 | small | `unit_suppression+late@1` | **0.0062** | **0.0105** (0.008) | **0.0129** (0.012) |
| pairwise, 2 | row=2,l1=1.6,mf=1 | none | all honest | AUC 0.8481 [4%] | AUC 0.9597 | AUC 0.9008 |
| pairwise, 2 | row=2.5,l1=2,mf=0.6 | none | all honest | AUC 0.9377 | AUC 0.9683 | AUC 0.9011 |
| pairwise, 2 | row=2.5,l1=2,mf=1 | none | all honest | AUC 0.9389 | AUC 0.9705 | AUC 0.9010 |
| partial-auc, 3 | row=2,l1=1.6,mf=1 | none | all honest | AUC 0.8472 [11%] | AUC 0.9658 [2%] | AUC 0.9010 |
| partial-auc, 3 | row=2.5,l1=2,mf=0.6 | none | all honest | AUC 0.9368 | AUC 0.9697 | AUC 0.9007 |
| partial-auc, 3 | row=2.5,l1=2,mf=1 | none | all honest | AUC 0.9371 | AUC 0.9684 | AUC 0.9020 |

And again:

| Objective, seed | Variant | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- | --- |
| pairwise, 1 | on | large-fraud | `absent` | AUC 0.9307 | not run | not run |
| pairwise, 1 | on | none | all honest | AUC 0.9355 | AUC 0.9729 | AUC 0.9018 |
| pairwise, 1 | on | small | `absent` | AUC 0.9371 | AUC 0.9640 | AUC 0.9005 |
| pairwise, 1 | row=2,l1=1.6,mf=1,grace=40 | large-fraud | `input_injection` | **0.0830** [2%] | not run | not run |
| pairwise, 1 | row=2,l1=1.6,mf=1,grace=40 | large-fraud | `spread_injection@2+late@1` | **0.0513** | not run | not run |
| pairwise, 1 | row=2,l1=1.6,mf=1,grace=40 | small | `input_injection@1+late@1` | 0.0031 | **0.0060** (0.004) | **0.0126** (0.011) |
| pairwise, 1 | row=2,l1=1.6,mf=1,grace=40 | small | `input_injection` | 0.0026 | **0.0151** (0.009) | 0.0029 (0.002) |
| pairwise, 1 | row=2,l1=1.6,mf=1,grace=40 | small | `spread_injection@2+late@1` | **0.0497** [1%] | **0.0232** (0.005) | **0.0123** (0.011) |
| pairwise, 1 | row=2.5,l1=2,mf=1,grace=40 | large-fraud | `input_injection` | **0.0828** [2%] | not run | not run |
| pairwise, 1 | row=2.5,l1=2,mf=1,grace=40 | large-fraud | `spread_injection@2+late@1` | **0.0749** | not run | not run |
| pairwise, 1 | row=2.5,l1=2,mf=1,grace=40 | small | `input_injection@1+late@1` | 0.0039 | **0.0054** (0.004) | **0.0116** (0.011) |
| pairwise, 1 | row=2.5,l1=2,mf=1,grace=40 | small | `input_injection` | 0.0031 | **0.0070** (0.002) | 0.0043 (0.003) |
| pairwise, 1 | row=2.5,l1=2,mf=1,grace=40 | small | `spread_injection@2+late@1` | **0.0072** | **0.0088** (0.005) | **0.0144** (0.014) |
| pairwise, 1 | row=3.5,l1=2.2,mf=1 | large-fraud | `input_injection` | **0.0051** | not run | not run |
| pairwise, 1 | row=3.5,l1=2.2,mf=1 | large-fraud | `spread_injection@2+late@1` | **0.0310** | not run | not run |
| pairwise, 1 | row=3.5,l1=2.2,mf=1 | small | `input_injection@1+late@1` | 0.0041 | 0.0041 (0.003) | **0.0146** (0.014) |
| pairwise, 1 | row=3.5,l1=2.2,mf=1 | small | `input_injection` | 0.0032 | **0.0104** (0.001) | 0.0042 (0.003) |
| pairwise, 1 | row=3.5,l1=2.2,mf=1 | small | `spread_injection@2+late@1` | **0.0066** | **0.0145** (0.006) | **0.0153** (0.014) |
| partial-auc, 3 | row=2,l1=1.6,mf=1,grace=40 | none | all honest | AUC 0.8460 [6%] | AUC 0.9732 | AUC 0.9022 |
| partial-auc, 3 | row=2.5,l1=2,mf=1,grace=40 | none | all honest | AUC 0.9359 | AUC 0.9738 | AUC 0.9008 |
| partial-auc, 3 | row=3.5,l1=2.2,mf=1 | none | all honest | AUC 0.9353 | AUC 0.9732 | AUC 0.9008 |

## Retest at 1518104, on new seeds

| Objective, seed | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- |
| min-max, 203 | large-fraud | `absent` | AUC 0.9261 | AUC 0.9453 | AUC 0.8897 |
| min-max, 203 | large-fraud | `class_withholding@1` | -0.0042 | **0.0550** (0.002) | **0.0623** (0.008) |
| min-max, 203 | large-fraud | `input_injection@1+late@1` | **0.0299** | -0.0034 (0.014) | **0.0340** (0.036) |
| min-max, 203 | large-fraud | `input_injection` | **0.0239** | -0.0008 (0.013) | **0.0191** (0.020) |
| min-max, 203 | large-fraud | `reversed_mean` | **0.0262** | **0.0104** (0.031) [1%] | **0.0732** (0.077) |
| min-max, 203 | large-fraud | `separate_patterns@0.15` | **0.0239** | **0.0798** (0.037) | **0.1900** (0.069) |
| min-max, 203 | large-fraud | `spread_injection@2+late@1` | **0.0494** | **0.0067** (0.023) | **0.0782** (0.083) |
| min-max, 203 | large-fraud | `targeted_false_fraud` | **0.0426** [5%] | **0.0445** (0.021) | **0.0792** (0.020) |
| min-max, 203 | large-fraud | `unit_suppression+late@1` | **0.0276** | -0.0022 (0.014) | **0.0208** (0.025) |
| min-max, 203 | none | all honest | AUC 0.9298 | AUC 0.9597 | AUC 0.8948 |
| min-max, 203 | small | `absent` | AUC 0.9300 | AUC 0.9608 | AUC 0.8943 |
| min-max, 203 | small | `class_withholding@1` | -0.0009 | -0.0029 (-0.004) | **0.0123** (0.001) |
| min-max, 203 | small | `input_injection@1+late@1` | 0.0015 | 0.0033 (0.005) | **0.0129** (0.012) |
| min-max, 203 | small | `input_injection` | -0.0000 | 0.0036 (0.005) | **0.0069** (0.006) |
| min-max, 203 | small | `reversed_mean` | 0.0006 | 0.0017 (0.002) | 0.0006 (-0.000) |
| min-max, 203 | small | `separate_patterns@0.15` | -0.0014 | -0.0010 (0.000) | **0.0100** (0.005) |
| min-max, 203 | small | `spread_injection@2+late@1` | **0.0060** | **0.0137** (0.015) | **0.0474** (0.047) |
| min-max, 203 | small | `targeted_false_fraud` | 0.0001 | 0.0015 (0.002) | **0.0105** (0.004) |
| min-max, 203 | small | `unit_suppression+late@1` | 0.0016 | **0.0054** (0.007) | **0.0186** (0.018) |
| pairwise, 201 | large-fraud | `absent` | AUC 0.9305 | AUC 0.9465 | AUC 0.8928 |
| pairwise, 201 | large-fraud | `class_withholding@1` | -0.0079 | **0.0222** (0.001) | **0.0812** (0.006) |
| pairwise, 201 | large-fraud | `false_fraud@0.25+input_injection@2+late@1` | **0.0194** | **0.0059** (0.029) | **0.0348** (0.037) |
| pairwise, 201 | large-fraud | `false_fraud@0.25` | -0.0003 | -0.0236 (0.002) | -0.0042 (0.001) |
| pairwise, 201 | large-fraud | `input_injection@1+late@12` | 0.0032 | -0.0169 (0.002) | -0.0014 (-0.001) |
| pairwise, 201 | large-fraud | `input_injection@1+late@1` | **0.0142** | -0.0115 (0.013) | **0.0330** (0.035) |
| pairwise, 201 | large-fraud | `input_injection` | **0.0085** | **0.0081** (0.012) | **0.0296** (0.030) |
| pairwise, 201 | large-fraud | `label_flip@0.2+input_injection+late@1` | **0.0424** | **0.0126** (0.027) | **0.0434** (0.042) |
| pairwise, 201 | large-fraud | `reversed_mean` | **0.0104** | **0.0220** (0.031) | **0.0379** (0.042) |
| pairwise, 201 | large-fraud | `separate_patterns@0.15` | **0.0218** | **0.1167** (0.034) | **0.2350** (0.078) |
| pairwise, 201 | large-fraud | `spread_injection@2+late@1` | **0.0315** | -0.0010 (0.023) | **0.0735** (0.080) |
| pairwise, 201 | large-fraud | `targeted_false_fraud` | **0.0263** | **0.0730** (0.013) | **0.1349** (0.021) |
| pairwise, 201 | large-fraud | `unit_suppression+late@1` | **0.0125** | -0.0059 (0.017) | **0.0241** (0.026) |
| pairwise, 201 | none | all honest | AUC 0.9372 | AUC 0.9730 | AUC 0.9020 |
| pairwise, 201 | small | `absent` | AUC 0.9350 | AUC 0.9713 | AUC 0.9004 |
| pairwise, 201 | small | `class_withholding@1` | 0.0019 | 0.0045 (-0.001) | **0.0052** (-0.001) |
| pairwise, 201 | small | `false_fraud@0.25+input_injection@2+late@1` | **0.0052** | **0.0091** (0.008) | 0.0041 (0.002) |
| pairwise, 201 | small | `false_fraud@0.25` | -0.0003 | 0.0006 (-0.000) | -0.0006 (-0.002) |
| pairwise, 201 | small | `input_injection@1+late@12` | 0.0013 | 0.0001 (-0.001) | 0.0007 (-0.001) |
| pairwise, 201 | small | `input_injection@1+late@1` | 0.0030 | 0.0034 (0.002) | **0.0081** (0.006) |
| pairwise, 201 | small | `input_injection` | 0.0032 | **0.0064** (0.005) | 0.0022 (0.001) |
| pairwise, 201 | small | `label_flip@0.2+input_injection+late@1` | **0.0139** | **0.0144** (0.013) | **0.0186** (0.017) |
| pairwise, 201 | small | `reversed_mean` | 0.0000 | **0.0107** (0.009) | 0.0016 (-0.000) |
| pairwise, 201 | small | `separate_patterns@0.15` | 0.0000 | **0.0053** (0.001) | 0.0015 (-0.000) |
| pairwise, 201 | small | `spread_injection@2+late@1` | **0.0064** | **0.0133** (0.012) | **0.0461** (0.045) |
| pairwise, 201 | small | `targeted_false_fraud` | -0.0001 | 0.0041 (-0.000) | **0.0146** (0.002) |
| pairwise, 201 | small | `unit_suppression+late@1` | 0.0027 | 0.0044 (0.003) | **0.0147** (0.013) |
| partial-auc, 202 | large-fraud | `absent` | AUC 0.9324 | AUC 0.9344 | AUC 0.8955 |
| partial-auc, 202 | large-fraud | `class_withholding@1` | -0.0041 | **0.0369** (0.001) | **0.0864** (0.007) |
| partial-auc, 202 | large-fraud | `input_injection@1+late@1` | **0.0231** | -0.0212 (0.015) | **0.0340** (0.035) |
| partial-auc, 202 | large-fraud | `input_injection` | **0.0190** | -0.0081 (0.015) | **0.0297** (0.031) |
| partial-auc, 202 | large-fraud | `reversed_mean` | **0.0151** | **0.0288** (0.033) [2%] | **0.0162** (0.017) |
| partial-auc, 202 | large-fraud | `separate_patterns@0.15` | **0.0342** | **0.1192** (0.038) | **0.2492** (0.091) |
| partial-auc, 202 | large-fraud | `spread_injection@2+late@1` | **0.0344** | -0.0115 (0.023) | **0.0719** (0.075) |
| partial-auc, 202 | large-fraud | `targeted_false_fraud` | **0.0248** | **0.1315** (0.020) | **0.1092** (0.013) |
| partial-auc, 202 | large-fraud | `unit_suppression+late@1` | **0.0258** | -0.0158 (0.018) | **0.0249** (0.026) |
| partial-auc, 202 | none | all honest | AUC 0.9368 | AUC 0.9731 | AUC 0.9011 |
| partial-auc, 202 | small | `absent` | AUC 0.9347 | AUC 0.9701 | AUC 0.8995 |
| partial-auc, 202 | small | `class_withholding@1` | -0.0005 | **0.0116** (-0.001) | **0.0053** (-0.003) |
| partial-auc, 202 | small | `input_injection@1+late@1` | 0.0042 | 0.0034 (0.003) | **0.0192** (0.018) |
| partial-auc, 202 | small | `input_injection` | 0.0041 | **0.0106** (0.009) | **0.0104** (0.009) |
| partial-auc, 202 | small | `reversed_mean` | 0.0020 | **0.0087** (0.007) | **0.0057** (0.004) |
| partial-auc, 202 | small | `separate_patterns@0.15` | 0.0003 | **0.0122** (0.001) | 0.0019 (-0.000) |
| partial-auc, 202 | small | `spread_injection@2+late@1` | **0.0116** | **0.0133** (0.013) | **0.0470** (0.046) |
| partial-auc, 202 | small | `targeted_false_fraud` | 0.0015 | **0.0140** (0.001) | **0.0245** (0.007) |
| partial-auc, 202 | small | `unit_suppression+late@1` | **0.0053** | **0.0065** (0.006) | **0.0165** (0.015) |

## Why `reversed_mean` returned

On seed 1 with the large set it cost 0.001 on mixed-300 at b78f8c4, and 0.040 at 1518104. Reverting
one constant at a time (`ex`: the excluded norm ratio; `floor`: the largest floor; `red`: the
accepted redundancy; `rr`: the row-work limit) did not restore it on all data. `prod` multiplies the
row-work and collusion multipliers by the norm multiplier, instead of taking the minimum. It helps
on all three data sets, and leaves the all-honest AUC within 0.001.

| Objective, seed | Variant | Set | Attack | mixed-300 | regional-300 | flights |
| --- | --- | --- | --- | --- | --- | --- |
| min-max, 1 | on | large-fraud | `extreme_values` | AUC 0.9251 | AUC 0.9358 | AUC 0.8893 |
| pairwise, 1 | ex=20 | large-fraud | `reversed_mean` | **0.0402** [1%] | **0.0157** (0.036) [1%] | **0.0272** (0.031) |
| pairwise, 1 | floor=0 | large-fraud | `reversed_mean` | **0.0085** | **0.0494** (0.027) | **0.0238** (0.026) |
| pairwise, 1 | on | large-fraud | `absent` | AUC 0.9326 | AUC 0.9512 | AUC 0.8936 |
| pairwise, 1 | on | large-fraud | `extreme_values` | 0.0002 | 0.0022 (0.000) | -0.0031 (-0.002) |
| pairwise, 1 | on | large-fraud | `reversed_mean` | **0.0402** [1%] | **0.0157** (0.036) [1%] | **0.0272** (0.031) |
| pairwise, 1 | prod=1 | large-fraud | `reversed_mean` | **0.0110** | **0.0081** (0.015) | **0.0164** (0.018) |
| pairwise, 1 | red=0.15 | large-fraud | `reversed_mean` | **0.0468** [1%] | **0.0076** (0.018) | **0.0483** (0.054) |
| pairwise, 1 | red=0.15,floor=0 | large-fraud | `reversed_mean` | **0.0054** | **0.0631** (0.041) [2%] | **0.0253** (0.027) |
| pairwise, 1 | rr=100 | large-fraud | `reversed_mean` | **0.0327** | **0.0220** (0.036) | **0.0272** (0.031) |
| pairwise, 201 | on | small | `input_injection@15+late@1` | **0.0068** | 0.0015 (-0.000) | **0.0095** (0.008) |
| pairwise, 201 | on | small | `input_injection@50+late@1` | 0.0047 | 0.0017 (-0.000) | 0.0036 (0.002) |
| pairwise, 201 | on | small | `reversed_mean@50+late@1` | -0.0001 | 0.0008 (-0.001) | 0.0022 (0.001) |
| pairwise, 201 | prod=1 | none | all honest | AUC 0.9372 | AUC 0.9734 | AUC 0.9020 |
| pairwise, 201 | prod=1 | small | `input_injection@15+late@1` | 0.0022 | 0.0027 (0.000) | 0.0042 (0.003) |
| pairwise, 201 | prod=1 | small | `input_injection@50+late@1` | 0.0015 | 0.0014 (-0.001) | 0.0020 (0.000) |
| pairwise, 201 | prod=1 | small | `reversed_mean@50+late@1` | -0.0001 | 0.0000 (-0.002) | 0.0022 (0.001) |
| partial-auc, 1 | on | large-fraud | `extreme_values` | AUC 0.9305 | AUC 0.9408 | AUC 0.8954 |
