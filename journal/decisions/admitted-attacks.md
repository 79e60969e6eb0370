# Attacks on everything that production admits

The grid had limited attackers to an honest member's norm, 2^18. They now keep any norm up to 6.4 times that, where
the range check starts to refuse updates, and `integer_spike` writes single integers. Figures are single tuning runs
with a large hostile set.

## Large integers

They gain nothing. Spikes of 2^17 and 2^20 ended at 0.9042 and 0.9029 on flights (absent: 0.8968), and at 0.9700 and
0.9708 on a constant input of regional-300 (absent: 0.9722). Every such member was named.

## Constant inputs

The limit on the sum's sudden discrepancies was off whenever the sum used an input that the reference lacks. So any
hostile member could switch it off. Honest flights with a reference from the first half-year need that switch.

| Rule | Those flights |
|---|---|
| The sum decides (aceec95's rule) | 0.892 |
| No switch, and uncovered weights lose the same share as the others | 0.845 to 0.855 |
| Three quarters of the groups decide, by their products with a 17th vector. Chosen | 0.891 |

The switch was not the only cause. On regional-300 (absent: 0.972):

| Change | `constant_inputs@3` | With `shared_noise@0.12`, which alone gives 0.966 to 0.967 |
|---|---|---|
| The new switch | 0.963 | 0.961 |
| No training noise on constant inputs. Kept, because the next row needs it | 0.962 | 0.962 |
| A rare input's weights do not scale the others' L1 penalties. Kept | 0.967 | 0.960, 0.964 |
| Their discrepancy does not damp the step | | 0.963, 0.962 |
| The limit ignores them; all screens ignore them | | 0.961, 0.966; 0.957, 0.967 |
| The damping's adaptation ignores them | | 0.961, 0.967 |

**From the second row on, these runs chased a bug.** The majority was taken over distinct products. Without training
noise, every honest group's is exactly 0, so they counted once and the attackers still flipped the switch. The unit test's
gradients were noisy, and hid that. The final grid showed a loss of 0.032 on flights. Counting groups (359a4ef) lowered
it to 0.002, and the worst of that attack to 0.007. The last three rows were not repeated.

The L1 change also raised
`input_injection@1` from about 0.966 to 0.969.

## The working set

| wide-1000 | AUC | Hostile weight | Coordinates in late rounds |
|---|---|---|---|
| Absent | 0.9296 | | 14,000 |
| `set_inflation`, 4 and 2.5 standard errors | 0.9293, 0.9303 | 0.06, 0.09 | 15,000 with 4 |
| `column_suppression` of the strongest input | 0.9227 | 0.29 | 15,000 |

A false effect on every term is a large, lasting discrepancy, so the reference screen removes it. On two fresh
seeds, inflation added 3 to 5% to the uploads, and suppression cost 0.010 and 0.011. `shared_noise@0.12` did more than both:
48 to 56% more coordinates, and 0.015 and 0.021.
