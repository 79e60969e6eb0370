# The shorter network stage seemed to name fewer attackers

**Not reproduced.**

- **Found by** an independent model tester of the speed changes. In six of six pairs of jobs, the newer code named fewer attackers than c61e260f, with `step_reversal` 0 against 15. Its seeds and sets were not recorded.
- **Guess.** The stage is shorter, and small terms rotate, so three rounds of evidence would be rarer.
- **Check.** These are network stages of `card_window` in process, with 15 of 300 members hostile and `count_inflation`. Each cell has the members named at c61e260f, and then with the speed changes, by seed.

| Hostile set and attack | Named | The network's validation AUC, less that of c61e260f |
|---|---|---|
| Random, `step_reversal` | 0 and 0 on four seeds | +.0004, -.0009, +.0004, -.0015 |
| Random, `isotropic_noise` | 0 and 0 on two seeds | +.0018, +.0018 |
| Random, `shared_noise` | 0 and 0; 0 and 3 | -.0020, -.0008 |
| A tenth of the fraud, `step_reversal` | 1 and 0; 6 and 4 | +.0013, +.0012 |
| 30% of the fraud, `step_reversal` | 8 and 7; 7 and 14 | .0000, -.0027 |

The newer code named fewer in three pairs, and more in two. Neither named an honest member, and both removed the large sets' weight in the fourth round. In either version, the count depends mostly on the seed and the set.
A finding needs a weight of at most 1/16 and a residual that would bias the sum, so an attacker whose weight settles near those limits is named by chance. That is the
[known issue](../../../docs/reference/known-issues.md#hostile-members) of attackers with ordinary gradients.
