# A default job overfitted a weak linear signal

## Problem

With 2,400 fraud rows and log-odds that are linear in 8 of 20 columns, the test AUC was .823 after two rounds, and .800 at the end. Sum noise was not the cause.
The 100 validation fraud rows measure such a loss with a standard error of about .008, so selection often missed it: in one job they gained .014 while the test table lost .014.

## Options

Test or report AUC, one seed; two for the last column.

| Table | Before | L2 times 5 | L1 times 2 | **L1 up to 2 while overfitting** |
|---|---|---|---|---|
| Linear, two tables | .8091, .8081 | .8230, .8232 | .8253, .8244 | .8254, .8254 |
| loans | .6177 | .6425 | .6442 | .6258 |
| hotels | .9469 | .9419 | .9442 | .9460 |
| birds | .8744 | .8684 | .8722 | .8740 |
| crashes | .8740 | .8702 | .8716 | .8740 |
| searches | .7230 | .7237 | .7213 | .7219 |
| wages | .9210 | .9188 | .9207 | .9204 |

No constant serves all tables, so the job must measure it. The validation AUC alone is too noisy, but its difference from the step rows' AUC is not.
From round 3 to 12, the step rows gained .046 to .084 more than the validation rows on the linear tables, and at most .011 more on census, movies, stops, wages, crashes and diamonds.
A false alarm costs about .002 and a miss .016, so the threshold is low. The L1 penalty also repairs the model: it removes the weights that fit noise.

A job that has overfitted prefers its newest version. Otherwise a lucky validation AUC in round 12 selected a version that was .006 worse.

## Small held-out tables

Validation labels were used only with 16 fraud rows, so a table with under about 128 fraud rows had no check at all. On loans, which has 134, jobs fell from .67 to
between .59 and .67. The check needs far fewer rows, because the step rows' gain is then huge. It now runs with 4.

| Report AUC at the end, three seeds | Before | From 4 validation rows | `regularization = 2` | 12 units |
|---|---|---|---|---|
| loans | .633, .665, .626 | .646, .645, .643 | .669, .673, .658 | .659, .621, .626 |
| 40 columns, 8 linear, about 50 reference fraud rows | .779, .781, .773 | .811, .800, .808 | | |
| The same with a weaker signal | .578, .599, .602 | .622, .599, .636 | | |
| birds | .876, .875, .874 | No change | .862, .866, .863 | .876, .880, .873 |
| covid | .756, .756, .754 | No change | .736, .739, .744 | .754, .767, .751 |

A stronger constant regularization costs other tables as much as it gains here, and a smaller network changes little. With about 300 fraud rows at the members, some
jobs still end 0.02 to 0.04 below their second version: the validation rows miss the overfitting by chance.

## Limits

- A job without reference rows cannot detect it.
- A warm start begins with the usual penalty. Five of them on the linear table went from .8247 to .8231.
- Leaving the step rows out of the gradient would give four times the validation rows. It was not tried, because they are a large part of a pilot's fraud rows.

## Three more attempts for ten validation fraud rows

These have 240 fraud rows at the members, and about 40 in the reference. None was adopted.

| Option | Linear table of 40 columns | Other tables |
|---|---|---|
| None | Mean .8093; 3 of 20 seeds end over .005 below their best version | |
| Half of the reference rows validate | .8028; 4 of 20 | Not run |
| The L1 penalty is doubled from the start | .8117; 0 of 20 | It costs tables that do not overfit, as the first table above shows. Not run again |
| The step rows' gain alone counts as overfitting | No gain: 4 of 7 seeds, 3 of them chosen for their loss, against 4 | `mixed` loses .004 and `regional` .002, as means of six seeds with 300 fraud rows |

The two kinds of table need opposite penalties, and ten rows cannot tell them apart.
