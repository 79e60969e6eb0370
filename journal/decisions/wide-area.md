# Rounds across a wide-area network

**Problem.** Masking and the wider network raised a member's mean upload from 19 to 107 KB per round. In three
sites a round took 0.79 s, against 0.25 s in 89c556e. With replicas on 300 Mbit/s links, the cluster went through
10 terms in 45 s and committed 3 versions.

**Layout.** `mixed-1000` on five replicas (8 cores each; 2, 2 and 1 per site), 20 member machines (2 cores) and an
operator's machine (4 cores, first site). Round trips are 30 ms within a site, 55 ms from the second site to the
others, and 80 ms between those. These are virtual machines with BBR and a 60,000-byte MTU, joined by software
tunnels that limit one machine to about 3.5 Gbit/s. Machines differ in speed, and the election picks the leader:
the same code has rounds of 0.55 s under one leader and 0.70 s under another. Figures are single runs unless a
range or list is given.

## Roofline

| Part of a round | Bound | Measured at the end, s |
|---|---|---|
| Members' round trip, and 107 MB into the leader | 0.055 + 0.24 s; 0.055 + 0.86 s at 1 Gbit/s | 0.31-0.40; 1.29-1.42 |
| Leader, screener, helper, leader | 0.070 s | 0.10 |
| The step and the held-out scores | CPU time | 0.06-0.08 |
| Replication to the second-nearest follower | 0.055 s | 0.07-0.08 |
| **Round** | **0.48 s; 1.10 s** | **0.55-0.71; 1.57-1.68** |

The download (30 MB) uses the other direction. The target takes 11 to 13 rounds, and the first commit comes after
3.6 to 4.1 s: 1.1 s to read and encode the held-out table, 0.8 s to replicate it, 0.4 s for two submission calls,
and 1.5 s for a first round with cold connections and key exchange. At the bound, the target would take about 9 s.

`real_conditions.toml` has another limit. Its leader fails at version 40, so the job has at least 42 rounds, and each
of four or more waiting rounds lasts as long as the slowest member's 5 s: 4 + 37 x 0.27 + 4 x 5.2 = 35 s.

## Fewer uploaded bytes: nothing was adopted

`experiments/upload_size/variants.py`, in process. Each list has one run per seed; "-" missed the target.

| Variant | Upload, by count | Rounds to target, `mixed` | `regional` |
|---|---|---|---|
| Default | 1 | 13, 12, 13, 16 | 17, 20 |
| 24 units, heads of 12 | 0.6 | 14, 20, 22 | -, - |
| 12 units, heads of 16 | 0.5 | 16, 20, 14 | -, - |
| 32 units, heads of 6 | 0.5 | -, -, 29 | 36, 39 |
| 20 units, heads of 10 | 0.5 | 31, -, 20 | - |
| 16 units, heads of 8 | 0.4 | -, 32, - | -, - |
| Each step on half of the weights, sampled by size | 0.5 | 15, 18, 15 | 23, - |
| On 35% | 0.35 | 22, 20, 21 | 26 |
| On 25% | 0.25 | 27, 25, 22 | 38, - |
| Prompt rounds with the 750 largest members | 0.8 | 13, 13, 13 | 18, 23 |
| Without screening, as a control for the next two | 1 | 12, 12, 13 | 17, 19 |
| A legitimate batch of 128 rows, or none | 0.6 | 12, 12, 13 | 22, 24 |
| Of 256 rows, or none | 0.5 | 12, 11, 18 | -, - |

Sampling members is free on `mixed`, but not where columns identify members. The other options were only reasoned:

| Option | Why not |
|---|---|
| A ring of 24 or 16 bits, or modulus switching, which is the same | The weights take 15 bits of a sum, and the range check's noise needs 27. |
| Masks over the integers, in 16 bits | The mask no longer hides perfectly: the leader learns up to `norm^2 / (2 variance)` nats, about one per update. In 24 bits that is negligible, but saves only a quarter. |
| Upload in a narrow ring, and widen the shares | The carry is a product of the leader's bit and the helper's. Computing it moves the saved bytes to a link between replicas, or needs function secret sharing. |
| Half of the members upload to the helper, with their keys at the leader | The best remaining candidate: it halves the largest term and keeps privacy. It adds half a replica round trip, and an update then needs two live connections. |
| Serve broadcasts from every replica | The probe below shows no gain from a smaller download. |

## Pacing

My first guess was that the time was the bytes. A probe with the round's traffic alone, on plain TCP, showed that
most of it was loss. Time to the last of 1,000 answers of 107 KB, in five rounds:

| Requests | 20 KB each | 41 KB each |
|---|---|---|
| All at once | 0.90-1.05 s | 0.40-0.89 s |
| Spread over 0.2 s | 0.29-0.32 s, after 0.60 s | |
| Spread over 0.3 s | 0.38 s | 0.38-0.43 s |

Loss also made members look slow: participation fell to about 930 during a job. `coordinator/upload_pacer.py` holds
back the messages that cause uploads. It sits below the state machines, so to them it is network delay. It skips
members on the replica's own address, which share no link.

| Control law | Median round, s | Collection in waiting rounds, s | At 300 Mbit/s, in 40-45 s |
|---|---|---|---|
| None | 0.80, 0.81 | 0.9-1.3 | 3 versions, 10 terms |
| **Peak delivery rate; +1 per upload within the base delay; x0.7 per round** | **0.54, 0.53, 0.57** | 0.3-0.4 | 5 versions, 5 terms |
| +0.05 per timely upload, -1 per late one; far members first | 0.73 | 0.9-1.3 | 6 versions, 7 new epochs |
| x1.3 or x0.5 per round, by the mean delay | 0.72 | 0.4-0.65 | 6 versions, 6 new epochs, 1 election |

The rejected laws are in `experiments/upload_pacing/`. The first let the window grow until nothing was paced. Under
the second, the workers' windows diverged (41 to 243), and the smallest set the round's time. Both ran under the
leader that gave 0.57 to 0.71 s with the chosen law, so these traces decided more than the medians did.

Wrong guesses and costs:

- I tuned the law on a simulated link with an unbounded queue. The real caps have short queues: uploads that are
  not dropped arrive on time, and the window stays about three times too large. So pacing gains almost nothing at
  1 Gbit/s (1.67 to 1.60 s).
- The first round is slower, 1.2-1.4 s against 0.75 s, because the window starts small. That round also closed before
  its last requests were answered, and 51 members counted as slow for the whole job. A single late answer now counts
  only above twice the first round's length.
- On a simulated unlimited link, pacing lengthens a round by about half if members take 0.5 s, or a random time. The
  first round of such members takes several seconds longer. Assignments are therefore not paced, so files load at once.
- At 1 Gbit/s, lost replies ended 1 to 3 masking epochs per job, each of which repeats a round's uploads. The leader
  now skips a timeout interval in which 16 uploads arrived: no epoch ended in three jobs. A failed helper is detected
  later by up to the rest of the uploads.
- **At 300 Mbit/s, default timeouts still cause elections:** 6 versions and 5 terms in 45 s. With
  `election_timeout_seconds = 2` there was none in 12 versions of 4.4 s each.

## Smaller changes

| Change | Gain alone | Cost |
|---|---|---|
| Compress the broadcast by byte plane | 41 to 29 KB | None in AUC: it is lossless |
| Weights on a grid of 1/64 of their root mean square (rejected) | About 8 KB more | It changes every trajectory, so the quality and attack results would need new runs |
| Held-out chunks by column, and 64 in flight instead of 16 | 14% fewer bytes in one chunk; no time gain beyond the noise (0.7-0.9 s) | None |
| The screener is the first peer to report the noise seed | By arithmetic, 25 ms per round for a leader in the third site; otherwise 0 | None |

**Masking's round trips.** With 12 members and replica round trips of 100, 200 and 300 ms, the median round took 449,
711 and 959 ms. Screening and opening took 160, 311 and 461 ms, which is 1.5 round trips and 10 ms. The commit is one
more, and no other phase depends on the round trip.

**Hostile members missed the job.** The simulated coalition took 16 s to read its sample of the honest members' rows,
longer than all prompt rounds of `real_conditions.toml`. Only 854 members took part in them, so the time to target
(7.4 s) was that of a job almost without attacks. The coalition now reads that sample before the clock starts. Its members
still read their own files afterwards. The times of 89c556e include the sample, so part of the gain in that
scenario is the simulator's.

## Results

The versions alternated, except that one extra capped run of the new code came last. Every run reached AUC 0.9319.
89c556e's simulator was given the same `member_megabits_per_second`.

| | 89c556e | Now | Target |
|---|---|---|---|
| Three sites: to target, s | 43.5, 43.1, 40.8 | 11.7, 10.1, 10.6 | 10: missed |
| Whole job, s | 57.1, 54.3, 58.6 | 21.6, 19.0, 20.2 | 22 |
| Final AUC | .9323, .9331, .9338 | .9369, .9361, .9360 | |
| 1 Gbit/s and 20 Mbit/s: to target, s | 87.4, 135.9, 146.3 | 22.9, 22.4, 24.1 | Half |
| Whole job, s | 180.8, 175.6, 197.6 | 46.9, 59.4, 44.9 | Half |
| TCP payload per member and job, mean and largest, MB | 8.7, 13.4 | 3.8, 4.8 | 8.8 |

An earlier campaign measured 29 to 34 s to target for 89c556e, with the same round time. A job ends on a plateau,
after 24 to 42 rounds in all runs here, so a whole job can exceed 22 s. On `regional-1000`, three jobs
used 5.2 to 5.3 MB of messages per member.

`real_conditions.toml`, on one quiet machine with 32 vCPUs, seeds 1 to 3:

| | To target, s (15) | Whole job, s (40) | Rounds | Members named as excluded; 50 are hostile |
|---|---|---|---|---|
| 89c556e, `mixed-1000` | 35.2, 31.8, 41.2 | 107.1, 105.4, 107.1 | 200 | 50, 50, 50 |
| Now, `mixed-1000` | 5.5, 5.6, 7.2 | **55.9**, 35.3, 37.2 | 46, 42, 43 | 60, 83, 86 |
| Now, `regional-1000` | 9.4, **21.3**, 11.9 | **63.9, 63.3, 68.7** | 48, 47, 48 | 94, 104, 98 |

Bold figures miss the target. Each round after the 42nd is a waiting round of 5.2 s, and the schedule adds them until
the validation AUC is on a plateau. I did not measure what a limit on them would cost in AUC.
