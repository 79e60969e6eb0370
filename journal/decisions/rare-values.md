# Rare values in hashed buckets

Supersedes [hidden-values.md](hidden-values.md).

## Problem
Release 0.4 stored a short digest for each rare value of the held-out table. Three faults followed from that. A small
domain, such as postal codes, could be enumerated from the digests. A merchant with under 5 held-out rows had no weight, however
much fraud the members saw: card_window has 69,156 merchants in its held-out table, and 2,742 had a weight. And each warm start
had to decide which text owned a digest.

## Options
| Design | Result |
|---|---|
| Drop rare values, and refuse a table that has many until the user declares the column | Not built. It would stop all three window tables |
| One indicator per bucket, so that rare values keep their interactions | Not built. An indicator costs about 85 parameters, and buckets must be mostly empty |
| Two hashes per value, which can resolve collisions | Not built. It needs a second lookup input per column; try it if collisions ever matter |
| **One lookup weight per bucket** | Chosen |

Every text has a bucket, also a frequent one that has an indicator. So a value can become frequent without a change of
any score. Bucket counts are powers of two, so a table can double and keep every score too.

## Measurements
In-process default jobs with the damping fix. Cells are the AUC of seeds 0, 1 and 2, as far as they ran. These seeds chose the
design. The first five rows use test tables, and the others the recorded AUC. *uniform* has eight columns of 300 equally
frequent values with independent effects, which is the worst case for collisions. The last column also has the change
that counts equal rows as transactions. That change alone gave uniform .8438 and bank_pilot .9298 and .9301, and it
probably explains most of covid's gain.

| Table | Digests | 8 buckets per value, 16,384 in all | 8; 65,536 | 32; 32,768, with the factor change (chosen) |
|---|---|---|---|---|
| card_window | .9181 | .9302 | .9210 | .9310, .9331 |
| instant_scams | .9227 | .9223 | .9242 | .9269 |
| bank_pilot | .9293, .9303 | .9292, .9295 | .9281, .9277 | .9299, .9289 |
| `cards`, day 3 | .9297, .9279 | .9261, .9302 | .9277, .9315 | .9304, .9303 |
| uniform | .8426 | .8374 | | .8416 |
| birds | .8749, .8760, .8761 | .8723, .8765, .8736 | | **.8729, .8692, .8701** |
| census | .9502, .9504, .9503 | .9496, .9491, .9491 | | .9498, .9499, .9497 |
| covid | .7364, .7341, .7316 | .7387, .7383, .7396 | | .7575, .7532, .7474 |
| hotels | .9460, .9470, .9498 | .9455, .9406, .9435 | | .9464, .9462, .9470 |
| loans | .6018, .6267, .6022 | .6084 | | .6120, .6218, .6241 |
| stops | .8390, .8397, .8363 | .8401, .8395 | | .8395, .8409, .8402 |

The recall at 0.1% rose on card_window (.232 to .297 and .308), **and fell on the other three:** instant_scams .240 to .216,
bank_pilot .224 and .240 to .215 and .204, `cards` .176 and .196 to .172 and .162.
Five unused seeds of bank_pilot (11 to 15) confirm that loss. Listing either kind of column restores only part of it:

| bank_pilot | Median AUC (worst) | Median recall (worst) |
|---|---|---|
| Digests | .9303 (.9294) | .232 (.223) |
| Buckets | .9300 (.9292) | .211 (.203) |
| Country, category and channel public, so that their rare values have indicators | .9296 (.9289) | .220 (.213) |
| Merchant public | .9307 (.9301) | .221 (.209) |

Rare values have only an additive effect now. Measure this again once trees can give them interactions.

**Wrong guess: more buckets are free.** With 32 buckets per value, uniform had .8388 with 32,768 buckets, and .8360 with 65,536,
although collisions halved. The Kronecker factors averaged over empty buckets. So an occupied bucket's gradient looked larger
the more buckets there were, which raised the clipping norm and the noise of all weights. Now all weights of one input get the mean of
the occupied ones. That change alone gave about .002: .8416 with 32,768 buckets, and .8417 with 65,536.

## Costs
- Parameters: card_window 68,026 to 76,020; instant_scams 39,361 to 60,423; bank_pilot 31,049 to 33,828; `cards` 26,329 to 48,030.
- Any table with a recurring rare value now has a lookup input, and no margin is stated for such a table.
- Row norms with a lookup input were estimated from 16 Jacobian products. They are now exact, because the table's factors are diagonal.

## Tests that changed
| Test | Outcome |
|---|---|
| `test_hidden_postal_codes_cannot_be_enumerated` | Fixed for the spec: two tables with different rare values give equal features (`test_categories.py`). Trained weights still show which buckets had rows at any member |
| `test_unseen_merchant_gets_no_other_merchants_weight` | Removed, not fixed. A model that could tell every unseen text from the seen ones would list them. An unseen value now always has a bucket, which a seen value may share. `features.public` gives the other side of this trade |
| `test_customers_under_an_unknown_column_name_get_no_weights` | Open. Values cannot show whether a column holds persons or businesses |
| `test_inherited_hidden_value_matches_its_upper_case` | Open for descendants of a 0.3 model, until a cold start: their digests fix the hash |
| Tests that each value has its own encoding | They keep that assertion for `public` columns, and require 95% for hashed ones |
| `test_guesses_match_by_chance_far_more_often_than_truly` | Replaced by the stricter test of equal features |
| Warm starts that hide the rare texts of their parent | They kept all scores. Now lookup weights pass to buckets, and rare indicators are learned again. A PyTorch module, whose layout is fixed, loses those values |
| A warm start that makes a hashed column public | Weaker: its frequent values lose their buckets' weights, so the test compares only the rare ones |
| Values that share an inherited digest | Weaker: they keep its weight, but no longer get separate ones |
| An inherited column that now holds personal names | It is dropped. Before, its values became digests |
