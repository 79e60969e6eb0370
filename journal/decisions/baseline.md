# The speed baseline

The tag `baseline` is commit 27da060, where every feature existed and the whole test suite passed on
a clean checkout. Most of the speed work in [round-speed.md](round-speed.md) came before it, so it
is not a naive starting point, and the ratio to it says little about that work.

Three alternating runs of `benchmarks/speed/time_to_target.py`, seeds 1 to 3, on a 32-vCPU virtual machine:

| | `baseline` | 858557c |
|---|---|---|
| Time-to-target, mixed-1000, s | 11.2, 9.9, 16.3 | 14.4, 10.7, 12.2 |
| Rounds to target | 98, 99, 135 | 166, 112, 105 |
| Median commit gap, ms | 78, 74, 85 | 71, 72, 80 |
| p99 commit gap, ms | 89, 86, 151 | 81, 82, 121 |
| Maximum commit gap, ms | 98, 87, 163 | 89, 84, 131 |
| Final AUC | .9344, .9360, .9324 | .9334, .9340, .9343 |
| Participation; KB per member and round | 100%; 44 | 100%; 44 |
| Peak memory, GB | 7.8-7.9 | 7.4-8.2 |
| Time-to-target, mixed-300, s | 9.0, 6.2, 7.8 | 8.4, 5.6, 8.0 |

The median time-to-target is 1.09 times the baseline's at 1,000 members and 1.03 times at 300, within
the spread of both. The commits between them changed quality and screening, not speed.

**A seed does not fix a cluster run.** An earlier series on another machine, with the baseline's code,
ended at .9306, .9340 and .9312 for the same seeds, and so missed the target twice. The order of
summation differs between runs, and training amplifies the rounding. That led to the default of 200 rounds
([optimizer.md](optimizer.md)). In that series, Flower's empty round was 11.8, 11.0 and 9.8 times
fedauc's round, so the factor of ten has no margin.

**Wrong guess: a better optimizer widens the lead over Flower.** The fair Flower setup imports the same
engine. The retuned regularization cut its sampled time-to-target at 1,000 members from 31-39 s (once
not reached) to 21-27 s, while fedauc's stayed the same.

## The repeat at 103fb7a

Seeds 1 to 3 at 1,000 members, alternating on another machine of the same size:

| | 858557c | 103fb7a |
|---|---|---|
| Time-to-target, s | 15.3, 10.4, 9.3 | 13.6, 11.4, not reached |
| Final AUC | .9325, .9337, .9354 | .9343, .9341, .9319 |
| Median commit gap, ms | 87, 75, 73 | 81, 73, 75 |

The miss is probably the variation between runs, and not the screening changes: the in-process median and worst
on this data went from .9323 and .9316 to .9325 and .9316, and seeds 4 to 10 all reached the target. The lead over
sampled Flower was 2.1 times in the earlier series and is 1.6 in this one, with Flower at 21.9 s in place of 25.9.
