# Default jobs on tables that did not tune them

## Problem

The defaults were tuned on one generator seed of each preset. Nobody had compared the finished boosting stage with LightGBM on other generator seeds, or on the 23 tables of the stage's prototype.

## Method

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.compare DATA_DIR --cases in-process pooled-lightgbm --seeds 4101

Cells are the test AUC and the recall at 0.1% false positives of **one run**, with job seed 4101. Job seeds differ by about .002 on the small tables, and `month0-36` had .8899 at e3c29eb8.
The jobs ran in a copy of that command's loop which stores the network stage. It restarts the random generator at the boosting stage, so the command's figures differ as another seed's would.

## The 23 tables

The first nine are from `generate_fraud_counts.py`, with its default seed. `month7-35` is `benchmarks.quality.month.generate --seed 7 --day 35 --flat --no-incidents`. `flights` is the example's table, and the others are from `benchmarks/quality/unseen`.
The prototype's LightGBM was the best of up to six configurations, at fc9131d. It was not rerun, and the public tables' test rows may have changed since. Most of these tables tuned some earlier default.

| Table | fedauc | Its network alone | Pooled LightGBM | The prototype's LightGBM | Commit |
|---|---|---|---|---|---|
| mixed-40k | .9398; .146 | .9398; .146 |  | .9271; .139 | 1122ba50 |
| mixed-300k | .9463; .151 | .9457; .149 |  | .9357; .146 | 1a608ebb |
| mixed-1200k | .9486; .154 | .9479; .160 |  | .9403; .138 | 1a608ebb |
| cards-40k | .9103; .232 | .9097; .228 |  | .9026; .211 | 6ddb01f8 |
| cards-300k | .9122; .225 | .8883; .212 |  | .9080; .205 | 1a608ebb |
| cards-1200k | .9135; .239 | .8889; .232 |  | .9094; .194 | 1122ba50 |
| rules-40k | .8618; .120 | .8330; .080 |  | .8583; .112 | e3c29eb8 |
| rules-300k | .8971; .145 | .8339; .099 |  | .8871; .138 | 1a608ebb |
| rules-1200k | .9050; .142 | .8418; .106 |  | .9028; .143 | 1a608ebb |
| month0-36 | .8847; .201 | .8847; .201 | .8850; .220 | .8792; .193 | 1122ba50 |
| month7-35 | .9313; .355 | .9313; .355 | .9268; .332 | .9267; .329 | 1122ba50 |
| month7-39 | .9456; .452 | .9456; .452 | .9393; .388 | .9402; .431 | 1122ba50 |
| trees-40 | .8553; .087 | .8474; .080 | .8566; .078 | .8604; .087 | 1122ba50 |
| cards-150 | .8687; .078 | .8687; .078 | .8655; .070 | .8658; .068 | 1122ba50 |
| wages | .9191; .087 | .9191; .087 | .9320; .120 | .9305; .109 | 1122ba50 |
| searches | .7256; .002 | .7191; .000 | .7327; .007 | .7333; .007 | 1122ba50 |
| stops | .8394; .018 | .8394; .018 | .8406; .017 | .8420; .025 | 1122ba50 |
| diamonds | .9858; .484 | .9858; .484 | .9875; .631 | .9879; .643 | 1122ba50 |
| flights | .9058; .168 | .9058; .168 | .9096; .172 | .9105; .188 | 1122ba50 |
| census | .9539; .191 | .9506; .175 | .9559; .212 | .9575; .243 | 1122ba50 |
| hotels | .9470; .427 | .9470; .427 | .9454; .438 | .9520; .373 | 1122ba50 |
| movies | .9745; .547 | .9745; .547 | .9720; .516 | .9718; .477 | 1122ba50 |
| voters | .8830; .023 | .8830; .023 | .8850; .029 | .8852; .032 | 1122ba50 |
| **Mean of all** | **.9067; .203** | .8970; .196 | **.9046; .202**, with the next column's first nine | .9050; .201 | |
| Mean of the last 14 | .9014; .223 | .9002; .221 | .9024; .231 | .9031; .229 | |

- **The mean exceeds LightGBM's, but only through the nine large tables.** The goal that none trails by .003 is missed on `wages`, `searches` and `flights`, and against the prototype's LightGBM on three more.
- **No table's AUC is below its network's.** `month7-35` had lost .0075 before [chance rules were discarded](../bugs/training/chance-rules.md), so these tables also selected that fix.
- **More fraud rows never lower the AUC** of a generator. The largest fall of the recall is .007, from `cards-40k` to `cards-300k`. Five of the six larger tables predate the larger steps of 6bd475d2.
  The network alone does fall on `cards`, by .021, and the rules recover that.

## Unused generator seeds of the presets

`fedauc synth --preset NAME --seed N`. `bank_pilot` ran at 5d71d5f6, and the others at 1122ba50.

| Table and seed | fedauc | Its network alone | Pooled LightGBM |
|---|---|---|---|
| bank_pilot, 41 | .9289; .237 | .9238; .222 | .9317; .227 |
| bank_pilot, 42 | .9319; .248 | .9256; .239 | .9352; .234 |
| bank_pilot, 43 | .9354; .243 | .9314; .246 | .9333; .243 |
| bank_pilot, 44 | .9347; .237 | .9292; .220 | .9350; .224 |
| bank_pilot, 45 | .9338; .238 | .9292; .219 | .9331; .237 |
| instant_scams, 41 | .9377; .284 | .9155; .167 | .9390; .297 |
| instant_scams, 42 | .9413; .297 | .9241; .183 | .9416; .314 |
| card_window, 41 | .9487; .435 | .9340; .297 | .9473; .416 |

The target is LightGBM less .002 AUC and .01 recall. **`bank_pilot` misses its AUC on two of five seeds, and `instant_scams` its recall on both of two.** The tuning tables had suggested the opposite:
there, `bank_pilot` trailed in recall, and `instant_scams` led by .06. The other seeds of the two large presets were not run, because one LightGBM fit takes from 15 minutes of CPU time.

On the largest member's own rows, [its own LightGBM is better](../../docs/benchmarks/results.md#the-largest-members-own-rows) on `instant_scams` and on one of three `bank_pilot` seeds.
Those runs used `compare.py` itself, at 1122ba50. The cause was not examined.

## Attempts on `bank_pilot`

Cells are for generator seeds 41 and 42, after 40 boosting rounds from one network each, with a blend of .9.

| Change | Seed 41 | Seed 42 |
|---|---|---|
| None | .9297; .235 | .9320; .245 |
| 60 rounds | .9304; .234 | .9316; .242 |
| Weak splits in every round | .9296; .237 | .9320; .247 |
| A network weight of .5, within 30 rounds | .9301; .226 | .9331; .235 |
| A least split gain of 7 for 4, and 15 weak splits for 40 | .9301; .242 | .9323; .253 |
| The least noise in the histograms, which [reveals rows](rows-in-histograms.md) | .9318; .246 | .9352; .268 |

**The noise is the whole gap.** With it, members have a twentieth of the sums' weight, so the rules see half of the fraud rows that LightGBM sees. The members of `wages` have a hundredth.
The higher least gain was not adopted. It lost .0005 to .0018 on three seeds of `searches`, and .0004 and .0011 on two of `census`, and left `rules-40k` unchanged.

## Overfitting with 240 fraud rows

The expected failure in `tests/known_issues/test_few_fraud_rows.py` remains. In its jobs, the [check](overfitting.md) does detect the overfitting. Under the larger penalty, the AUC then moves by up to .015 between versions,
and ten validation rows cannot select among them. No change was tried.
