# Replacing a slow helper

**Problem.** On separate machines, the helper's link fell to a tenth. Rounds took 1.7 s instead of 0.55 s, up to 42 of 300 members missed one,
and the screener's link stayed idle. The limit is the old round time, because the screener needs almost no bandwidth.

## The measurement

| Signal | Verdict |
|---|---|
| The helper reports its link's estimate | Not built. It misses worker hosts and a slow processor |
| Each route's median arrival time | Not built. It includes the members' computing, and one hostile member of four is a route's median |
| From a key's arrival, or the round's first check if that is later, to the update's check | **Wrong guess.** It was to exclude the helper's start-up. On a slow link the round's vectors arrive last, so every check came at once, and the lag was 0 in half of the slow rounds |
| **From a key's arrival to the update's check**, against the arrival times on the leader's route | Kept. Each is the longest time that more than a quarter of the members reach |

In the deterministic simulator with 300 members and 1 Gbit/s, the two times were 0.06 to 0.08 s and 0.06 to 0.10 s. With the helper at 100 Mbit/s, the second was 0.68 and 0.99 s.
A round trip of 300 ms between all replicas caused no change, because the commit overlaps it.

## The change

It happens at a commit, and that version is not proposed, so no sum is discarded and no counting round repeats. The rule is to change once the lost time equals a change's cost,
which doubles with each change. Two rounds are required, because a helper's first round includes loading the job.

| Round time, s | Before the fault | Slow helper | The change's round | Afterwards |
|---|---|---|---|---|
| Deterministic, 300 members, 1 Gbit/s, three replicas | 0.45 | 1.37, 2.24; about 2.2 until the end without the change | 1.20 | 0.44-0.47 |
| Deterministic, 60 members, 100 Mbit/s, five replicas | 0.9, still warming up | 1.01, 2.80, 2.43; about 3.5 until the end without it | 1.15 | 0.60-0.62 |
| `benchmarks.faults.slow_replica --megabits 50`, 60 members, one run on a busy machine | 1.35-1.48 | 1.88, 7.44, 5.29 | 2.05 | 1.32-1.50 |

A follower's record was first its last round alone. One round with half the lag then brought the role back to an equally slow follower, in 2 of 6 seeds. It is now its worst round since a fast one.

Members still miss the round in which the link changes: 10 of 60 in the last row.

## Five replicas

The helper was meant to be the first follower to answer. If several answers arrived while the leader was busy, it was the one with the lowest ID. It is now the first.
With four layouts of five replicas, the helper is the nearest follower, and the screener has the shortest path through it.

## What stands in the way

**A slow leader keeps its role.** With its link at a tenth, the simulated rounds took 2.9 and 4.0 s instead of 0.45 s, and a third of the members missed them. In that run an election followed by chance.
The same measurement cannot detect it: the model and the keys cross the leader's link too, so both routes are equally late.
A follower has no proof of a faster link either, because its uploads arrive at the pace of the leader's broadcast. It needs a bandwidth probe between followers,
a handover to a named successor, and a back-off that outlasts the leader. None of that was built.
