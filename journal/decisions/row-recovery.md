# An independent attempt at row recovery

## The problem

The target is that one replica recovers no row from one job, and under 0.1% of the fraud rows from 30
jobs on the same rows. The author's fit (masking.md) found 1 of 1,380 target rows with 1,000 members, and
5 of 1,000 from the sums of 12 members. A second model, which wrote neither the protocol nor that fit,
listed what a replica holds and tried to do better. **The masks held. The target is missed, through
values that the protocol opens on purpose.**

Each figure is one run, in process. Fits use no true row unless stated. Their constants were tuned on the
data sets reported, as is fair for a lower bound. 8,192 held-out fraud rows match no row by chance
(lowest error 0.80, against the limit of 0.25). The criterion favours the protocol: one wrong indicator
makes a miss, and twice the limit turned 196 rows into 328, and 2 into 15.

## What the first benchmark omitted

| Value | Result |
|---|---|
| Lookup coordinates of the sums | A leak, now fixed. No benchmark table had a lookup input |
| The training noise's mean effect, and members' weights in a sum | With them, the sums give many more rows |
| The scores of the 184 ungrouped members that were not targets | Their highest scores give a few rows |
| Sums of more than 2,048 rows | Tried at 10,000 rows, not at 40,000 |
| The screener's 12 random products | Not fitted: each vector has secret coefficients, new in every round |
| Levels, penalties and checksums at the leader | Not fitted: a few bits per group and round |
| Legitimate rows | Not fitted. Most are used in few rounds, but the hardest dominate their sum |
| Data reports, digests and decline reasons | Read only: shares and scale factors of at least 30 rows, a keyed digest, no cell values |

Role changes were checked by reading, not by recording a cluster: mask keys and the noise seed end with
their epoch, and a masked payload is sent only under the helper key that it was made for.

## Merchants' weights

A lookup input gets no noise. If one fraud row has a merchant, the logged sum's coordinate is that row's
loss coefficient (correlation 0.99). Inverting the table gives its score with a deviation of 0.3, without
the score noise, the sorting or the groups. In `synth --preset cards --members 12 --days 1 --rows 4000000`,
that is 904 of 3,149 fraud rows.

| Fit | Recovered |
|---|---|
| Linear regression of rows on score series, from held-out rows; 12 jobs | 0 of 64 |
| Descent from that estimate; the same from the true rows | 12; 33 |
| With higher rates, and random steps of 0.3 and 0.6 of the rate | 6 and 0 |
| Without random steps; 12 and 30 jobs | 12 and 28 |
| With a lower rate and a stronger penalty on fractional indicators | 33 |
| The benchmark, on another sample; 1 and 30 jobs | 0 and **169 of 256** |
| After members round these coordinates at random to whole rows; 30 jobs | **0 of 256** (error 0.77; a prototype gave 0.79) |

169 of 256 is 19% of all fraud rows. The linear estimate is what the earlier search on scores lacked.

## The sums

`synth --members 12 --rows 1000000` has 1,000 fraud rows. These fits use 30 jobs with different seeds, and
take one to three CPU-minutes.

| Fit | Rounds | Recovered |
|---|---|---|
| Noise sampled in each step, equal member weights (three settings, one on 18 jobs) | 2-13 | 0 |
| With the members' weights, from the true rows | 3-6 | 179 |
| From random rows; with less damping and a higher rate | 1-3 | 6; 1 |
| The same | 1 | 1 |
| The mean embedding instead of samples, corrected by held-out rows | 1-3 | 61 |
| Without that correction, but each row's member fitted | 1-3 | 44 |
| Both, and a prior | 1-3 | 74 |
| Both, half of the coefficient's derivative, more input damping, no random steps or prior | 1-3 | 196 |
| With a prior and the whole derivative; with a prior and still more input damping | 1-3 | 147; 103 |
| As first added to the benchmark | 1-3 | 138 |
| The same, after the screening fix below; whitened by noisy rows | 1-3 | 48; 49 |
| The benchmark, 5,000 steps | 3-8 | **400**, with 49 of the 50 hardest |
| Every job has the default seed, 2,400 steps | 1-3; 3-8 | 1; 3 |
| With the members' noise of sum-noise.md, 5,000 steps | 3-8 | **201**, with 42 of the 50 hardest |
| With that noise and the default seed, 2,400 steps | 3-8 | **0** (error 0.31) |

The fit was not retuned for that noise, and warm starts were not tried. Other figures here are without it.
Screening had weighted these 12 honest members by 0.1 to 2.5 times their share. That bug also cost AUC.
The likely reason for the fall to 48 is that changing weights had separated the members' rows.

| One job, all rounds | 61 rows | 250 rows | 1,000 rows |
|---|---|---|---|
| Sampled noise (two and six settings) | 0 | 0 | Not run |
| Mean embedding, before the screening fix | 0 | 2 | 1 |
| After it, whitened by exact rows | Not run | 0 | 0 |
| After it, whitened by noisy rows | Not run | **1** (error 0.18) | 0 (error 0.25) |
| With a slightly stronger draft of the members' noise | Not run | 0 (error 0.44) | Not run |

A wrong guess was that the fewest rows leak most. Their training noise is the strongest.
`mixed-12` (10,000 rows, rounds 1-3, 30 jobs) gave none in 5 CPU-minutes, with a lowest error of 0.51 that
was still falling. That shows the limit of the search, not privacy: its input noise is a quarter as large,
and 30 whole jobs give about 20 equations per unknown.

## Highest scores

A member's highest fraud score belongs to one row in most rounds. On `mixed-1000`, a fit to each member's
six highest scores over 30 jobs recovers **10 of 40,000** rows (0.025%), each tied to its member. A
prototype on 158 members, with simulated scores under recorded weights, gave 14, and none from the lowest
scores. The share grows with the number of members that have just over 32 fraud rows. Capping a batch's
shared scores at its fourth highest may close this, and was not tried.

The author's fits were repeated on the same 30 jobs: 1 of 1,380 rows with three roles, 0 with two replicas,
and none of the 40 one-row members.
From one job, the unmasked control gave 1,021 (at half the usual steps), and a failover and the highest
scores gave none.

## A liar inside the range check

One of 12 members added 2^20 to one coordinate, for 12 rounds on the real state machines.

| Fraud rows per member | Three replicas | Two live replicas |
|---|---|---|
| 60 | Named in every round | Never named. 9 sums wrapped, and the job had 2 distinct models |
| 200 | Named in every round | Never named. Two honest members had weight 0 in each round |

Suspects are now screened in small groups. The liar is then named in 10 and 11 rounds; with 60 rows, 2 sums
still wrap and take no step. The `two_replicas` view does not include those small groups.

## Thirty days of bank_pilot

The earlier fits used tables of 34 columns or more. bank_pilot has 13, and its warm starts took about 25 rounds, so 30 days gave 754 sums. One fit of 10,000 steps matched 106 of 3,960 fraud rows.
Most of that is chance or bursts: the estimates also matched 39 of 1,808 held-out rows that the prior lacked. The rows without a neighbor show a real leak, though:

| Unique rows | Within 0.25 | Within 0.5 | Lowest error |
|---|---|---|---|
| The members' 2,459 | 11 | 166 | .09 |
| 994 held-out ones | 0 | 18 | .32 |

The held-out rows are of later days, which may explain a part of the difference. But the row with the error of .09 had no other member row within 1.36.
A `cards` table with 774 fraud rows and 359 sums had no match, and a lowest error of .81.

**The goal that 30 days reveal no unique row is therefore missed on bank_pilot.** No remedy was measured. The noise per sum ignores the table's width and the count of a job's rounds, and either could enter it.
The fit assumes that members keep their rows; a sliding window was not run.
