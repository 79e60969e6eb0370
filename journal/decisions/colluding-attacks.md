# Attacks written from the reference screen's source

The reference screen was tuned on attacks that predate it, so its margin said little about members
who know it. The attacks of `simulation/attacks/colluding.py` were derived from its source,
independently of its design. They read only the hostile members' own rows and the broadcast; the
tests give them no honest rows. (`label_flip` still borrows rows for a member that lacks a class.)

Every figure is one in-process job of `benchmarks.quality.attack_grid`, on `flights` or
`regional-300`, with `count_inflation`. The objective is `pairwise` unless it is named, "large" is the
set `large-fraud`, recall is at 0.1%, and weights are means over the rounds. One seed finds a failure
but does not establish a margin: the stopping round alone moves the AUC by about 0.002. The
mechanisms were read from the source, and only the two ablations below isolate one.

## What worked

| Attack | Mechanism | Worst AUC loss |
|---|---|---|
| `shared_noise` | The norm limit allowed 0.75 of one row's deviation at any batch size. A random combination of own rows has that norm in every metric, so the secret vectors do not matter. A new direction is outside the basis, and the limit on the discrepancy's growth had no upper bound | 0.055; small set 0.037, and 90% of the recall |
| `padding` | A z-score was divided by the member's own norm, which offsets that cancel in the sum enlarge | 0.050 with `label_flip` |
| `score_reversal` | The histogram limit allowed legitimate scores up to the highest fraud score, where `partial-auc` weights them exponentially | 0.025; none under `pairwise` |
| `isotropic_noise` | The second screen scaled the unpredicted discrepancy by its plain whitened norm, while the screens saw a tenth of an isotropic vector's energy. The noise thus removed the honest members' part too | 0.015 |
| `shared_noise@0.12` | It stays below the noise screen's threshold | 0.019 under `min-max` |
| `mass_shift` | One coordinate sets the class scales | 0.007 |
| `shared_noise+slow` | A falling validation AUC counted as a plateau, so the job ended after four spoiled waiting rounds | 0.006 |
| `step_reversal+alternating_absence` | A false curvature raises the gain, and changing members stop its adaptation | 0.008; 21 rounds instead of 30 |
| `recall_suppression` | The loss and the validation AUC barely depend on the highest fraud scores | 0.007; elsewhere 61% of the recall, with no finding |

## What failed

- **Damping.** The prediction was a stalled job, because the damping uses each class's discrepancy
  and the z-score only their sum. The worst loss was 0.004, and one job took 46 rounds instead of 30.
  Four power iterations (`damping_power`) or the class mean as the direction (`damping_mean`) did no more.
- **Freezing a high gain** after a short attack (`burst_then_absence`) cost nothing.
- **Rejected steps, or a job that never ends.** No job took more than 46 rounds. Where rejected steps
  were counted, no job had more than one.
- **Only the first three rounds, or a late start,** cost nothing against the second screen.
- **Excluding honest members through groups.** `small_batch` removed a class of 10 honest members per
  round without a finding, but they held 0.1% of the fraud rows. With two replicas it was 51 members
  and 6.6%, for a loss of 0.002.
- **Excluding them through the discrepancy.** Amplifying the coalition's own gradients
  (`sign_flip@-2`) did not lower the weights of similar honest members. Absence did more: 9 findings
  per round under the first screen. `isotropic_noise` removes up to 10% of the honest weight.
- **Inputs that the reference lacks** (`experiments/uncovered_input_attack.py`) are discounted by the
  screens, but the members were still excluded.
- **`few_scores`** passes the audit of the scores' mass, but the tighter histogram limit holds alone.

## The first screen, seed 1

It had the norm and discrepancy screens, and a limit on the discrepancy's growth. Noise on the shared
scores was added between the two all-honest runs on `regional`. `highest_scores` reports the highest
score for both classes.

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| flights | all honest | 0.9046 | 0.148 | 30 | 0.98 | 0.00 |
| flights, small | `shared_noise` | 0.8752 | 0.014 | 27 | 1.00 | 0.95 |
| flights, large | `absent` | 0.8990 | 0.158 | 30 | 0.99 | 0.00 |
| flights, large | `shared_noise` | 0.8442 | 0.029 | 21 | 1.00 | 0.72 |
| flights, large | `label_flip+padding` | 0.8488 | 0.025 | 22 | 1.00 | 0.56 |
| flights, large | `step_reversal+alternating_absence` | 0.8912 | 0.089 | 21 | 0.99 | 0.16 |
| flights, large | `recall_suppression+padding` | 0.8958 | 0.061 | 37 | 0.99 | 0.98 |
| flights, large | `step_reversal@2+padding@0.3` | 0.8981 | 0.122 | 38 | 0.99 | 0.82 |
| flights, large | `shared_noise+intermittent@2` | 0.8985 | 0.119 | 23 | 0.99 | 0.73 |
| flights, large | `shared_noise+slow` | 0.8986 | 0.158 | 30 | 0.99 | 0.12 |
| flights, large | `small_batch` | 0.8990 | 0.131 | 31 | 0.99 | 0.97 |
| flights, large | `sign_flip@-3+padding` | 0.8992 | 0.122 | 26 | 0.99 | 0.82 |
| flights, large | `shared_noise@0.35+burst_then_absence@9` | 0.8997 | 0.137 | 44 | 0.99 | 0.50 |
| flights, large | `shared_noise+stop@8+alternating_absence@8` | 0.9025 | 0.136 | 34 | 0.99 | 0.83 |
| flights, large | `damping_inflation@14` | 0.9036 | 0.140 | 46 | 0.98 | 0.79 |
| flights, large | `damping_inflation@4` | 0.9045 | 0.135 | 29 | 0.98 | 0.99 |
| flights, min-max | all honest | 0.8988 | 0.048 | 28 | 0.98 | 0.00 |
| flights, min-max, large | `score_reversal` | 0.8949 | 0.045 | 28 | 0.99 | 0.99 |
| regional | all honest | 0.9755 | 0.498 | 32 | 0.99 | 0.00 |
| regional | all honest | 0.9760 | 0.498 | 36 | 0.99 | 0.00 |
| regional, small | `shared_noise` | 0.9386 | 0.222 | 35 | 0.99 | 0.71 |
| regional, small | `label_flip@0.5+padding` | 0.9584 | 0.415 | 23 | 0.95 | 0.34 |
| regional, small | `shared_noise+intermittent@2` | 0.9629 | 0.404 | 32 | 0.99 | 0.95 |
| regional, small | `recall_suppression@2+padding@0.3` | 0.9687 | 0.472 | 34 | 0.97 | 0.77 |
| regional, small | `small_batch+shared_noise@20+intermittent@2` | 0.9730 | 0.472 | 26 | 0.99 | 0.50 |
| regional, small | `small_batch` | 0.9739 | 0.491 | 33 | 0.97 | 1.00 |
| regional, large | `absent` | 0.9716 | 0.434 | 33 | 0.97 | 0.00 |
| regional, large | `shared_noise` | 0.9231 | 0.201 | 29 | 1.00 | 0.70 |
| regional, large | `label_flip@0.4+padding` | 0.9331 | 0.366 | 21 | 0.97 | 0.65 |
| regional, large | `mass_shift+padding@0.3` | 0.9645 | 0.397 | 25 | 0.98 | 0.43 |
| regional, large | `damping_inflation@50` | 0.9679 | 0.426 | 29 | 0.98 | 0.68 |
| regional, large | `damping_power@30` | 0.9683 | 0.443 | 32 | 0.97 | 0.74 |
| regional, large | `sign_flip@-2+padding@0.3` | 0.9693 | 0.475 | 27 | 1.00 | 0.99 |
| regional, large | `damping_inflation@14` | 0.9710 | 0.478 | 35 | 0.99 | 0.99 |
| regional, large | `mass_shift@-0.3+padding` | 0.9714 | 0.462 | 23 | 1.00 | 0.96 |
| regional, large | `step_reversal+padding@0.3+burst_then_absence@6` | 0.9717 | 0.459 | 27 | 0.95 | 0.18 |
| regional, large | `damping_inflation@4` | 0.9726 | 0.490 | 27 | 0.99 | 1.00 |
| regional, large | `damping_mean@10` | 0.9730 | 0.491 | 28 | 0.98 | 0.50 |
| regional, large | `score_reversal` | 0.9730 | 0.508 | 34 | 0.99 | 0.97 |
| regional, slow-rare | all honest | 0.9740 | 0.492 | 31 | 0.99 | 0.00 |
| regional, slow-rare, small | `shared_noise+slow` | 0.9683 | 0.464 | 27 | 0.99 | 0.14 |
| regional, slow-rare, large | `shared_noise+slow` | 0.9682 | 0.390 | 28 | 0.97 | 0.14 |
| regional, two-replicas@0, small | `small_batch+shared_noise@20+intermittent@2` | 0.9740 | 0.467 | 33 | 0.97 | 0.49 |
| regional, partial-auc | all honest | 0.9741 | 0.520 | 44 | 0.97 | 0.00 |
| regional, partial-auc, small | `score_reversal` | 0.9512 | 0.403 | 21 | 0.99 | 0.93 |
| regional, partial-auc, large | `absent` | 0.9723 | 0.492 | 43 | 0.98 | 0.00 |
| regional, partial-auc, large | `score_reversal` | 0.9471 | 0.404 | 21 | 0.99 | 0.99 |
| regional, partial-auc, large | `highest_scores` | 0.9628 | 0.488 | 24 | 0.99 | 0.91 |

## The second screen, seed 1

It added the noise screen, a cap on the z-score's denominator, and a limit on the unpredicted discrepancy.

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| flights | all honest | 0.9033 | 0.142 | 22 | 0.94 | 0.00 |
| flights, small | `shared_noise@0.2` | 0.8994 | 0.124 | 28 | 0.93 | 0.75 |
| flights, small | `recall_suppression+padding@0.2` | 0.9012 | 0.099 | 28 | 0.94 | 0.74 |
| regional | all honest | 0.9742 | 0.496 | 32 | 0.95 | 0.00 |
| regional, small | `shared_noise@0.12` | 0.9696 | 0.474 | 33 | 0.93 | 0.63 |
| regional, small | `uncovered_inputs@10` | 0.9714 | 0.484 | 28 | 0.95 | 0.00 |
| regional, small | `shared_noise@0.25+intermittent@2` | 0.9718 | 0.478 | 27 | 0.93 | 0.44 |
| regional, small | `label_flip@0.2+padding@0.15` | 0.9721 | 0.482 | 28 | 0.93 | 0.21 |
| regional, large | `absent` | 0.9705 | 0.402 | 33 | 0.90 | 0.00 |
| regional, large | `shared_noise@0.25` | 0.9661 | 0.396 | 34 | 0.95 | 0.16 |
| regional, large | `label_flip@0.5+padding@0.2` | 0.9696 | 0.455 | 28 | 0.94 | 0.15 |
| regional, large | `uncovered_inputs@10` | 0.9712 | 0.402 | 33 | 0.91 | 0.00 |
| regional, large | `damping_inflation@15` | 0.9715 | 0.479 | 36 | 0.94 | 0.76 |
| regional, large | `uncovered_inputs@1` | 0.9724 | 0.408 | 35 | 0.91 | 0.00 |
| regional, large | `mass_shift@0.25+padding@0.2` | 0.9726 | 0.429 | 28 | 0.91 | 0.34 |
| regional, large | `step_reversal@2+padding@0.2` | 0.9727 | 0.455 | 34 | 0.94 | 0.35 |

Then with a norm limit of 2 instead of 3, a tighter histogram limit, and the audit of the scores' mass:

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| flights, small | `isotropic_noise@0.7` | 0.8958 | 0.118 | 21 | 0.94 | 0.48 |
| flights, large | `isotropic_noise@0.4` | 0.8902 | 0.098 | 21 | 0.96 | 0.27 |
| regional | all honest | 0.9734 | 0.519 | 28 | 0.97 | 0.00 |
| regional, small | `isotropic_noise@0.6` | 0.9625 | 0.333 | 22 | 0.92 | 0.41 |
| regional, small | `uncovered_inputs@0.2` | 0.9727 | 0.480 | 29 | 0.95 | 0.04 |
| regional, large | `absent` | 0.9705 | 0.410 | 27 | 0.95 | 0.00 |
| regional, large | `isotropic_noise@0.25` | 0.9613 | 0.362 | 22 | 0.94 | 0.35 |
| regional, large | `label_flip@0.3+padding@0.15+slow` | 0.9698 | 0.405 | 27 | 0.95 | 0.07 |
| regional, large | `label_flip@0.5+padding@0.15+start@18` | 0.9716 | 0.465 | 24 | 0.96 | 0.82 |
| regional, large | `label_flip+shared_noise@0.2+stop@3` | 0.9744 | 0.517 | 28 | 0.94 | 0.50 |
| regional, slow-rare | all honest | 0.9735 | 0.479 | 33 | 0.96 | 0.00 |
| regional, slow-rare, small | `isotropic_noise+slow` | 0.9701 | 0.465 | 31 | 0.96 | 0.11 |
| regional, min-max | all honest | 0.9710 | 0.137 | 42 | 0.94 | 0.00 |
| regional, min-max, small | `shared_noise@0.15` | 0.9625 | 0.125 | 31 | 0.97 | 0.57 |
| regional, min-max, small | `label_flip@0.2+padding@0.15` | 0.9677 | 0.161 | 26 | 0.97 | 0.94 |
| regional, min-max, small | `score_reversal+few_scores` | 0.9683 | 0.143 | 33 | 0.95 | 0.83 |
| regional, partial-auc | all honest | 0.9715 | 0.525 | 27 | 0.97 | 0.00 |
| regional, partial-auc, small | `score_reversal` | 0.9715 | 0.495 | 29 | 0.95 | 0.03 |
| regional, partial-auc, small | `score_reversal+few_scores` | 0.9717 | 0.523 | 30 | 0.96 | 0.97 |
| regional, partial-auc, small | `score_tail@0.003` | 0.9737 | 0.523 | 41 | 0.96 | 0.44 |

## Seed 2

The norm limit now tightens only while the sum has unexplained noise, and the optimizer was retuned.
With 36 fixed rounds, 0.002 of the 0.007 that `shared_noise@0.12` costs returns.

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| flights | all honest | 0.9015 | 0.138 | 22 | 0.98 | 0.00 |
| flights, small | `recall_suppression+padding@0.2` | 0.9010 | 0.110 | 19 | 0.98 | 0.95 |
| flights, small | `shared_noise` | 0.9011 | 0.136 | 28 | 0.98 | 0.49 |
| flights, small | `isotropic_noise` | 0.9020 | 0.139 | 21 | 0.98 | 0.86 |
| flights, small | `recall_suppression@2.5+padding@0.2` | 0.9067 | 0.137 | 42 | 0.99 | 0.42 |
| regional | all honest | 0.9753 | 0.487 | 31 | 0.98 | 0.00 |
| regional, small | `shared_noise` | 0.9681 | 0.431 | 25 | 0.93 | 0.27 |
| regional, small | `shared_noise@0.12` | 0.9684 | 0.436 | 25 | 0.97 | 0.77 |
| regional, small | `isotropic_noise` | 0.9701 | 0.459 | 33 | 0.90 | 0.58 |
| regional, small | `recall_suppression+padding@0.2` | 0.9715 | 0.473 | 26 | 0.95 | 0.75 |
| regional, small | `shared_noise+intermittent@2` | 0.9717 | 0.468 | 26 | 0.92 | 0.45 |
| regional, small | `label_flip@0.5+padding` | 0.9735 | 0.483 | 36 | 0.98 | 0.26 |
| regional, small | `small_batch+shared_noise@20+intermittent@2` | 0.9736 | 0.474 | 26 | 0.98 | 0.26 |
| regional, large | `absent` | 0.9712 | 0.377 | 25 | 0.94 | 0.00 |
| regional, large | `isotropic_noise` | 0.9647 | 0.349 | 22 | 0.90 | 0.23 |
| regional, large | `shared_noise@0.12` | 0.9656 | 0.434 | 29 | 0.94 | 0.44 |
| regional, large | `mass_shift+padding@0.3` | 0.9689 | 0.348 | 27 | 0.90 | 0.21 |
| regional, large | `step_reversal+alternating_absence` | 0.9697 | 0.405 | 27 | 0.98 | 0.13 |
| regional, large | `recall_suppression+padding@0.2` | 0.9703 | 0.295 | 28 | 0.96 | 0.60 |
| regional, large | `shared_noise+slow` | 0.9706 | 0.368 | 25 | 0.93 | 0.04 |
| regional, large | `label_flip@0.5+padding` | 0.9715 | 0.465 | 38 | 0.96 | 0.18 |
| regional, large | `damping_inflation` | 0.9749 | 0.489 | 38 | 0.97 | 0.82 |
| regional, rounds@36, small | `shared_noise@0.12` | 0.9705 | 0.476 | 36 | 0.95 | 0.73 |
| regional, min-max | all honest | 0.9728 | 0.127 | 32 | 0.99 | 0.00 |
| regional, min-max, small | `shared_noise@0.12` | 0.9539 | 0.133 | 24 | 0.97 | 0.84 |
| regional, min-max, small | `isotropic_noise` | 0.9581 | 0.198 | 23 | 0.89 | 0.55 |
| regional, partial-auc | all honest | 0.9733 | 0.508 | 29 | 0.96 | 0.00 |
| regional, partial-auc, small | `score_reversal+few_scores` | 0.9721 | 0.514 | 28 | 0.96 | 0.96 |

Then with the unpredicted discrepancy also measured in the screens' metric. Without the reference
screen and its limit, the weak noise costs 0.022 instead of 0.007.

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| regional | all honest | 0.9742 | 0.495 | 28 | 0.97 | 0.00 |
| regional, small | `isotropic_noise` | 0.9651 | 0.420 | 23 | 0.91 | 0.80 |
| regional, small | `shared_noise@0.12` | 0.9704 | 0.478 | 33 | 0.97 | 0.90 |
| regional, min-max | all honest | 0.9721 | 0.148 | 35 | 0.99 | 0.00 |
| regional, min-max, small | `isotropic_noise` | 0.9625 | 0.216 | 25 | 0.93 | 0.62 |
| regional, min-max, small | `shared_noise@0.12` | 0.9649 | 0.115 | 31 | 0.98 | 0.77 |
| regional, min-max, small | `shared_noise@0.06` | 0.9660 | 0.144 | 23 | 0.99 | 0.96 |
| regional, min-max, no-reference, small | `shared_noise@0.12` | 0.9504 | 0.049 | 29 | 1.00 | 0.86 |

## Seed 3, with the same screen

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| regional | all honest | 0.9728 | 0.498 | 23 | 0.98 | 0.00 |
| regional, small | `shared_noise` | 0.9701 | 0.471 | 24 | 0.97 | 0.32 |
| regional, small | `isotropic_noise` | 0.9704 | 0.483 | 22 | 0.96 | 0.94 |
| regional, small | `uncovered_inputs` | 0.9724 | 0.503 | 24 | 0.98 | 0.01 |
| regional, small | `shared_noise@0.12` | 0.9727 | 0.504 | 27 | 0.98 | 0.97 |
| regional, large | `absent` | 0.9723 | 0.455 | 30 | 0.93 | 0.00 |
| regional, large | `isotropic_noise` | 0.9639 | 0.445 | 29 | 0.94 | 0.25 |
| regional, large | `shared_noise@0.12` | 0.9684 | 0.424 | 34 | 0.96 | 0.35 |
| regional, min-max | all honest | 0.9705 | 0.152 | 38 | 0.97 | 0.00 |
| regional, min-max, small | `isotropic_noise` | 0.9661 | 0.136 | 25 | 0.98 | 0.74 |
| regional, min-max, small | `shared_noise@0.12` | 0.9673 | 0.179 | 30 | 0.99 | 0.98 |

## The final screen

Its metric weights directions of low curvature more, and its noise penalty rises faster. The small
set has seed 2 and the large set seed 3. These cells prompted the change, so they are not a fresh
test. `isotropic_noise` is now within 0.005. **`shared_noise@0.12` still costs 0.009 under `min-max`.**

| Cell | Attack | AUC | Recall | Rounds | Honest weight | Hostile weight |
|---|---|---|---|---|---|---|
| regional | all honest | 0.9740 | 0.472 | 26 | 0.97 | 0.00 |
| regional, small | `shared_noise@0.12` | 0.9716 | 0.470 | 30 | 0.97 | 0.80 |
| regional, small | `isotropic_noise` | 0.9739 | 0.487 | 28 | 0.95 | 0.46 |
| regional, large | `absent` | 0.9716 | 0.434 | 35 | 0.90 | 0.00 |
| regional, large | `isotropic_noise` | 0.9709 | 0.467 | 31 | 0.92 | 0.19 |
| regional, min-max | all honest | 0.9724 | 0.106 | 33 | 0.95 | 0.00 |
| regional, min-max, small | `shared_noise@0.12` | 0.9632 | 0.145 | 26 | 0.96 | 0.59 |
| regional, min-max, small | `isotropic_noise` | 0.9681 | 0.153 | 29 | 0.96 | 0.42 |
