# What the fixes since 0.5.0 cost the default job

`python -m benchmarks.speed.window_target --stride 10000`, seeds 7301 to 7305. The commits 932c7495 (old) and 5f7e8b8f (new) alternated
on a machine of 32 cores. `card_window` had it alone. The other two presets ran at the same time, so their times are noisier.
Later repairs were not timed again.

| Preset | Commit | Seconds per job | Median AUC (worst) | Median recall at 0.1% (worst) |
|---|---|---|---|---|
| `card_window` | old | 90.7, 102.3, 90.0, 87.6, 77.3 | .9485 (.9483) | .4359 (.4346) |
| | new | 90.0, 89.9, 82.8, 103.9, 78.7 | .9483 (.9481) | .4356 (.4338) |
| `instant_scams` | old | 64.3, 70.8, 65.9, 72.8, 62.3 | .9377 (.9356) | .2878 (.2715) |
| | new | 80.7, 83.7, 66.7, 64.4, 66.4 | .9380 (.9369) | .2898 (.2841) |
| `bank_pilot` | old | 31.9, 28.2, 28.7, 31.3, 32.2 | .9349 (.9343) | .2339 (.2267) |
| | new | 39.0, 41.6, 37.9, 28.7, 33.2 | .9349 (.9340) | .2364 (.2314) |

- The peak memory of `card_window` fell from 26 to 20.5 GB.
- The first commit of `instant_scams` comes after 8.2 s instead of 5.2 s. [Later work](submission-critical-path.md) removed that cost.
- The median `bank_pilot` job has 72 versions instead of 59, and takes 38 s instead of 31 s.

## A regression that stays

The all-honest `instant_scams` jobs reported 1, 1, 2, 2 and 0 members as excluded. The old commit reported none.

The first guess was that only the report had changed, because a member without weight is now called `excluded`. One traced run per commit,
with seed 7303, disproved it. A member with 1,773 legitimate rows and no fraud lacks many columns that the table has. Its weight falls to 0
in the boosting stage. With the old commit it keeps its full weight throughout.

| Mean weight of the rows, per class | Old | New |
|---|---|---|
| Network stage | .986, .983 | .963, .951 |
| Boosting stage | 1, 1 | .9998, .999 |

The screening of the boosting stage stays, because hostile members cost .024 AUC without it, and the table above shows no loss of quality.
The [known issues](../../docs/reference/known-issues.md#hostile-members) list the honest member's loss of weight.

## The fixes after the speed work

The same command, with the seeds 8401 to 8403. The commits 89fb37d5 (old) and 164b7bf0 (new) alternated in the same way.

| Preset | Commit | Seconds per job | Versions | First commit, s | Median AUC (worst) | Median recall at 0.1% (worst) |
|---|---|---|---|---|---|---|
| `card_window` | old | 73.1, 68.0, 65.1 | 173, 177, 172 | 10.5, 7.5, 7.6 | .9483 (.9478) | .436 (.435) |
| | new | 69.5, 72.1, 69.8 | 173, 178, 178 | 7.5, 7.9, 7.6 | .9476 (.9475) | .431 (.431) |
| `instant_scams` | old | 67.6, 67.2, 71.0 | 182, 186, 188 | 6.1, 6.0, 6.1 | .9392 (.9389) | .299 (.292) |
| | new | 74.7, 61.7, 72.2 | 185, 149, 185 | 7.0, 6.8, 6.7 | .9387 (.9386) | .294 (.290) |
| `bank_pilot` | old | 36.1, 40.1, 38.6 | 59, 68, 61 | 2.9, 2.7, 3.1 | .9348 (.9347) | .245 (.233) |
| | new | 50.7, 44.4, 44.8 | 81, 77, 78 | 4.1, 4.2, 3.8 | .9348 (.9346) | .237 (.229) |

- `card_window` takes as long, and loses .0007 AUC and .005 recall. The counts' stronger noise was expected to cost that much.
- `bank_pilot` has 17 more versions, takes 6 s longer, and has .007 less recall, which is within its seeds' range. The cause was not traced.
- The first commit of the two smaller presets comes about a second later. That was not traced either.
- No job excluded a member, or had an election.
