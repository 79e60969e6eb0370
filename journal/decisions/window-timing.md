# The time and quality of the window job on three simulated sites

## Question and result

Does the default job reach card_window's target, a test AUC of .9452 and a recall of .413 at 0.1% false positives, within 300 s? The goal is 120 s.

**At 6bd475d2 it does, after 80 to 86 s** ([later runs](#later-runs)). The first measurement, which the next sections describe, never reached either figure. At 31e52c50, the job ends after 188 to 195 s with an AUC of .9377 to .9439 and a recall of
.327 to .386. Later commits, among them 8175b14c and 84d61d35, change when the boosting stage ends and which model a job keeps. They were not measured.

## Method

    fedauc synth DATA --preset card_window
    OPENBLAS_NUM_THREADS=1 python -m benchmarks.speed.window_target DATA --lightgbm .9472 .423 \
        --scenario benchmarks/three_sites.toml --seeds SEED --stride 10

All three replicas, the 300 members and the links' proxies shared one otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. So no replica was limited to 8 cores.
A small job had filled Numba's cache, and members had sampled their files before the submission. b0ba9cb0 and ffdd2119 ran alternately. 31e52c50 ran afterwards on a fresh
machine of the same kind. The runs marked * were slowed by the host: the virtual CPUs waited 89, 121 and 28 s in total, against at most 7.2 s in the others.

## Runs

- b0ba9cb0 has the network alone, in its earlier and smaller size.
- ffdd2119 has the larger network and boosting by default. Its screen could lower honest members.
- 31e52c50 corrects that screen and the sums' rounding, and lets a measured gain override the validation plateau.

| Commit | Seed | Test AUC | Recall | Job, s | First commit, s | Network ends, s | Rounds: network + boosting | Held-out AUC after each stage | Replica's disk, MiB |
|---|---|---|---|---|---|---|---|---|---|
| b0ba9cb0 | 2101* | .9367 | .330 | 69.2 | 11.4 | 69.2 | 37 | | 90 |
| | 2102 | .9373 | .331 | 57.8 | 9.0 | 57.8 | 37 | | 89 |
| | 2103 | .9361 | .321 | 63.3 | 8.4 | 63.3 | 42 | | 101 |
| ffdd2119 | 2101* | .9416 | .369 | 123.8 | 15.9 | 103.5 | 39 + 24 | .9441, .9456 | 144 |
| | 2102 | .9424 | .378 | 112.1 | 10.8 | 87.0 | 38 + 35 | .9448, .9457 | 143 |
| | 2103 | .9428 | .375 | 97.9 | 9.2 | 83.5 | 38 + 19 | .9453, .9459 | 137 |
| 31e52c50 | 2101* | .9377 | .327 | 195.3 | 14.8 | 81.5 | 33 + 155 | .9411, .9411 | 163 |
| | 2102 | .9431 | .380 | 193.5 | 10.9 | 95.9 | 41 + 155 | .9455, .9465 | 191 |
| | 2103 | .9439 | .386 | 188.1 | 10.4 | 91.8 | 40 + 155 | .9455, .9474 | 188 |

No run had an election or an excluded member. With boosting, the whole simulation peaked at 22 GB. The disk stays under the limit of 200 MiB, but a network round
takes about 3.3 MiB, so three more of them would exceed it.

My first guess was that ffdd2119 missed the target because boosting stopped early. That explains little: with 155 rounds, the two better seeds gain only .0007 and .0012 more.
**Seed 2101 at 31e52c50 is hardly better than the small network alone.** Its network stopped early at a low AUC, and the job ended with that same held-out AUC. So it apparently discarded
the rules of 114 s. The run's directory was not kept, and the cause is unknown.

bank_pilot ran at 31e52c50 with `--lightgbm .9337 .225`. Seed 2101 met its target at version 45, after 36.1 s (goal: 30 s; every tenth version was scored). It ended after
31 + 34 rounds and 43.8 s, with .9340 and .241. Seed 2102 ended after 29 + 33 rounds and 44.9 s, but the measurement's timeout interrupted its scoring. A round took 822 and 890 ms
in the network stage, and 366 and 394 ms in the boosting stage. bank_pilot's third seed, instant_scams and `three_sites_with_faults.toml` were not run.

## Where a round's time goes

These are card_window's medians in milliseconds, for seeds 2101 / 2102 / 2103. At b0ba9cb0, the commit gap in the job's second half was 1604 / 1337 / 1348.

| | Network, ffdd2119 | Network, 31e52c50 | Boosting, ffdd2119 | Boosting, 31e52c50 |
|---|---|---|---|---|
| **Commit gap** | 2313 / 2080 / 2021 | 2062 / 2130 / 2122 | 618 / 570 / 527 | 701 / 591 / 580 |
| Longest gap; in boosting, the first | 3697 / 3209 / 2827 | 3654 / 3013 / 3034 | 3671 / 3318 / 2843 | 3578 / 3089 / 3183 |
| `prepare` | 394 / 326 / 307 | 331 / 349 / 329 | 1 / 1 / 1 | 1 / 1 / 1 |
| `collect` | 981 / 940 / 926 | 904 / 958 / 969 | 338 / 306 / 279 | 441 / 340 / 325 |
| `decide` | 85 / 81 / 81 | 82 / 81 / 80 | 76 / 75 / 73 | 77 / 75 / 75 |
| `sum` | 58 / 55 / 55 | 57 / 56 / 56 | 40 / 39 / 38 | 39 / 39 / 39 |
| `step` | 427 / 349 / 318 | 339 / 357 / 339 | 37 / 35 / 25 | 35 / 32 / 34 |
| `evaluate` | 206 / 189 / 178 | 182 / 187 / 185 | 38 / 37 / 29 | 36 / 30 / 33 |
| `parent_commit` | 121 / 119 / 115 | 120 / 119 / 118 | 75 / 71 / 70 | 71 / 71 / 71 |
| From the first model received to the last | 324 / 297 / 279 | 286 / 301 / 295 | 155 / 128 / 115 | 179 / 173 / 172 |
| From the first model received to the last update sent | 578 / 464 / 468 | 484 / 477 / 481 | 259 / 221 / 173 | 367 / 255 / 256 |
| Mean CPU time of all members | 7195 / 6695 / 6713 | 6930 / 7265 / 7108 | 6467 / 4348 / 4115 | 5980 / 5045 / 4978 |
| Mean CPU time of all replicas | 7258 / 6518 / 6235 | 6576 / 6695 / 6529 | 1815 / 1449 / 1556 | 1226 / 1077 / 1133 |
| KB up per member and round, over both stages | | | 605 / 525 / 636 | 256 / 291 / 284 |
| KB down, likewise | | | 77 / 67 / 83 | 31 / 36 / 36 |

## Roofline

The bounds are calculated. A round has eight one-way trips in sequence: three for collection (110 ms for the farthest member), three for screening and opening (90 ms), and two for the commit (60 ms).

The report counts bytes per job, so the bytes of each stage are solved from runs with different round counts. A member uploads about 890 KB per network round and 130 KB per
boosting round, and downloads about 120 KB and 12 KB. The uploads of 300 members, 267 and 39 MB, share the leader's and the helper's links of 1 Gbit/s. That takes 1,070 and 155 ms.

| Part of a round, ms | Network: bound | Measured at 31e52c50 | Boosting: bound | Measured at 31e52c50 |
|---|---|---|---|---|
| Collection: `prepare` and `collect` | 1,180 | 1,235-1,307 | 265 | 326-442 |
| Screening and opening | 90 | 136-139 | 90 | 114-116 |
| Step and evaluation | Only CPU | 521-544 | Only CPU | 62-71 |
| Commit | 60 | 118-120 | 60 | 71 |
| **Round** | 1,330 | 2,062-2,130 | 415 | 580-701 |
| All roles' CPU time, divided by 32 cores | 430 | | 190-225 | |

## The largest gaps

1. **Quality comes first.** No faster round reaches a target that the last version misses.
2. **The network's upload** is half of its round, or about 42 s of a job. The links are nearly saturated, so only fewer bytes, fewer rounds or more links help. Halving the bytes would save about 20 s.
3. **The network's step and evaluation** take 0.53 s per round, or 21 s, while the links carry no uploads. With half the bytes, the 0.33 s of `prepare` would still overlap the uploads.
4. **The boosting round count.** 155 rounds take 96 to 114 s, and gain at most .002 of held-out AUC. Even at their bound they take 64 s, of which 40 s are trips. So 120 s needs more gain per round.
5. **Boosting's collection** is 60 to 175 ms above its bound. The members' 5 to 6 CPU seconds per round share this machine, so separate machines may close part of that gap.
6. **The starts** take 10 to 15 s for the first commit and 3 s for the first boosting round.

With today's bytes and round counts, the bounds add up to 118 s before any computation or start.

## Later runs

The method is the same, with `--stride 15`, so a time can be up to 8 s too long. e3c29eb8 adds [counted values](counted-values.md), a [shorter network stage](large-jobs.md) and
[overlapping rounds](overlapping-rounds.md); its seeds are 4101 to 4103. 6bd475d2 adds [larger steps](growth-rates.md), waiting counting rounds, the handling of
[absent members](absent-members-in-rules.md) and corrected screens; its seeds are 4301 to 4303, and its target AUC is .0001 higher. Runs with and without faults alternated, but the two commits did not.
In the runs marked *, the virtual CPUs waited 229 to 1,202 s for the host, against at most 62 s in the others. So the commits' times are not comparable, but their round counts are.

| Commit | Scenario | To target, s | Its version | Job, s | Test AUC; recall | Excluded |
|---|---|---|---|---|---|---|
| e3c29eb8 | `three_sites` | 100 | 107 | 139 | .9475; .422 | 0 |
| | | 140* | 106 | 198 | .9478; .425 | 0 |
| | | 87* | 70 | 151 | .9486; .434 | 0 |
| | `three_sites_with_faults` | 244* | 195 | 244 | .9451; .405 | 26 |
| | | 136* | 74 | 276 | .9467; .406 | 15 |
| | | 168* | 120 | 267 | .9472; .424 | 15 |
| 6bd475d2 | `three_sites` | 81 | 65 | 144 | .9488; .436 | 0 |
| | | 80 | 69 | 148 | .9486; .436 | 0 |
| | | 86 | 71 | 148 | .9489; .436 | 0 |
| | `three_sites_with_faults` | 86 | 55 | 214 | .9478; .433 | 15 |
| | | **232** | 200 | 232 | .9456; .404 | 15 |
| | | 97 | 61 | 218 | .9462; .418 | 15 |

The scenario with faults has 15 hostile members, and the lower target of .9423; .393. Its one miss of 180 s stayed at a recall of .392 until the last 12 rounds, which wait for the slow members.
Those rounds take about 65 s of each such job.

Of the 80 s without faults, the first commit takes 12 to 14 s, the other network rounds 35 to 41 s, the counting rounds and the first rules about 16 s, and 30 further rounds 16 s.
The counting rounds upload 2.3 GB, which needs 9 s on two links. So the network stage is now the largest gap, and its descent still oscillates for up to ten rounds.

## A day's table

`benchmarks.speed.time_to_target mixed-1000 --rounds 20` ran alternately for both commits, with seeds 4201 to 4203.

| | fc9131d | 1359b1e3 |
|---|---|---|
| To target on loopback, s | 8.3 / 6.5 / 7.0 | 6.8 / 5.2 / 6.3 |
| Its round, ms | 346 / 304 / 312 | 363 / 354 / 361 |
| To target on simulated sites, s | 18.2 / 16.2 / 14.8 | 15.8 / 13.7 / 14.6 |
| Its round, ms | 1,339 / 1,376 / 1,047 | 1,382 / 1,451 / 1,284 |
| KB per member and round | 92 | 129 |

The gain comes from an earlier first commit and from one or two fewer rounds. A round is slower than in 0.4.0, and has 40% more bytes; [the uniform masks](../bugs/testing/untraced-failures.md) added most of them.
On simulated sites it takes twice the 0.6 s that the links and trips need, in both releases.

Two further checks ran once at 37e9be38's source, on a busy machine. `fedauc simulate mixed-10000 --rounds 20` ended after 133 s without a violation.
`benchmarks.faults.slow_links` had no election with 1,000 members at 1,000, 100, 20 and 10 Mbit/s. Its remaining cases did not finish in time, so they have not run since [handshake pacing](handshake-pacing.md).
