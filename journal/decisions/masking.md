# Masking the updates

## The problem

In 0.1.0 the leader saw every gradient. A fit of rows to payloads recovered about 95% of any batch of
up to 64 rows from round 0: 22-40% of all fraud rows, and rows of 691 of 1,000 members. Rounds that
stayed open for 2 s wrote those payloads to every replica's disk. The new network is no safer: 1,287 of
1,380 rows from one round. docs/design/masking.md has the protocol that replaced this.

## Options measured on prototypes

These used the 64-64 network, one seed each, on mixed-1000.

| Option | Result |
|---|---|
| Members add noise of 0.1 / 0.3 per summed coordinate | 10 / 9 of 24 rows still recovered; AUC falls by 0.003 / 0.005 |
| Differential privacy at epsilon 1 / 4 / 8 | AUC 0.885 / 0.900 / 0.906, against 0.921 |
| Pairwise-masked cohorts of 512 fraud rows | 3% recovered; an injection attack costs 0.03 |
| Two roles, 16 projections under known vectors, with a budget per job | 0 rows in one job, but 71 of 128 in 20 jobs. One hard row leaks from a group of 32 in one job. Noise of 1 RMS only delays it |
| Individual scores of members with 1-3 rows | 11 of 16 rows after 20 jobs; none if pooled per group |
| Three roles, products opened only to a replica without the vectors | 0 of 96 rows. Chosen |

## What was simplified from the three-role prototype

| Prototype | Built | Why |
|---|---|---|
| One key stream per replica, so that any two can unmask | One stream, shared with the helper | It was needed only to finish mid-round receipts after a failover. Those also needed stored payloads, a commit before each opening, and let one liar's bad key void a committed sum. With no stale updates, they bought only the right to disconnect early, so they were removed |
| Long-term X25519 keys that members pin | A key per epoch, in memory, signed by the TLS key | No upgrade step, and a stolen disk holds nothing. Pinning would add protection only against an authority that also runs a leader, which can enroll false members anyway |
| Keys sent by HPKE | X25519 and HKDF | Half the bytes, no ciphertext that can be invalid, and the deterministic simulator can seed it |
| Leader and helper send padded products to the screener | The helper sends noisy products to the leader | The leader gets a range check per member before it counts the quorum, also with two replicas. The shares become integers, so groups can be summed without wrapping. The screener needs only a seed |
| 122 vectors against wrap-around | Screening's 12, dithered, and a checksum | A pass (2^-12, twice per member and epoch) costs one step, not a wrong sum. Weights that are multiples of 12 would give 5^-12, but cost 3.6 bits of the sum |
| Each role derives the vectors from a seed | The leader sends 8-bit vectors | Whitening rounds differently on different machines, and one differing entry ruins a product |
| Fixed groups of 8 rows | Groups of 32, drawn in every round | The screener can derive four directions from the log. New groups let screening's averages find a liar |
| Member signatures, checked by the helper | None | They stop only a leader that deviates, and it can broadcast crafted weights instead |

**Ring width.** 32 bits hold 13 for a gradient's norm, 11 for base weights, 4 for levels and 3 spare.
Unscaled gradients would need 15 bits of weights for 40,000 rows, so batches below 256 rows scale
themselves down. An exponent per update would have leaked a one-row member's score. Rounding moves
0.3% of the fraud weight and 0.9% of the legitimate weight among 1,000 members (0.4% and 2.8% among
3,000), and no honest weight becomes 0. By calculation, 24 bits hold the sum but not the noisy products.

## Scores leak more than expected

The first fit recovered nothing from scores, but only because its search failed. On a one-row member's
own 900 scores, it found 0 of 16 rows from 32 random starts each, yet stayed at 92 of 92 rows when
started there. Sorting does not hide a member's extreme rows either:

| Extra noise on shared scores (the training noise is 0.38) | 0 | 0.4 | 0.7 |
|---|---|---|---|
| Rows that stay at the truth, of 439 in members with 32-40 rows, 30 jobs | 56 | 8 | 3 |

Noise of 0.6 cost nothing: 0.9070 against 0.9063 on flights, and the same 0.9335 and 0.9735 on mixed-12
and regional-300 (three seeds). `partial-auc` and `min-max` lost at most 0.0003. Legitimate rows rotate
through the batches and their tail matters, so they get noise only in members that have few. Averaging
neighbouring scores would destroy that tail, and was not tried.

With that noise, 30 jobs' scores and products gave 1 of the 1,380 most exposed rows of mixed-1000.
Started at the truth, the fit stays at 101 of them, so a better search may find more; that view
overstates the screener, which does not know its vectors' noise. The leader's noisy products carry
under 0.1 bit per member over 30 jobs, by the Gaussian channel's capacity.

**A miss.** With 12 members and 1,000 fraud rows, the opened sums of 30 jobs gave 5 rows, above the goal
of 0.1%. A second author's fit, which models the training noise and the members' weights, gave 196.
Masking cannot change that; sum-noise.md has what noise can.

**Lookup weights.** That author also found that a lookup coordinate of the sum is the loss coefficient of
a row that is alone at its merchant. Its scores of 30 jobs gave 33 of 64 such rows. Members now round
those coordinates to whole rows at random. On one day of `cards`, the mean AUC of four seeds is 0.9350
with the rounding and 0.9351 without.

The gradient fit also failed at first (0 to 4 of 35 rows): rows moved to where their loss coefficient
vanishes. Scaling the coefficients to the observed bias gradient, and damping the whitening, gave 32.

## Review by a non-author

A second model reviewed the written protocol before it was built.

| Finding | Resolution |
|---|---|
| The range check is an oracle: a liar can retry until a value of 2^31 passes | One check per round, and two failures per epoch. A round without a step does not count towards stopping |
| Score histograms were outside the range check | Their total is added to the products' high bits. A negative count with the right total still voids the group's scores, and is not attributed |
| A value just inside the range costs its group, or stalls two replicas | Random groups; a test covers both modes |
| One noise value under two vector sets reveals a mask's product | Noise is indexed by key and version, and the helper starts a version once |
| Rejected steps and reruns repeat weights, and `regularization = 0` has no noise | Rows get secret weights wherever dropout is below 0.2 |
| One hard row at the norm limit is only 8 times below the noise | The limit falls with the square root of the batch size |
| Levels tell the leader a few bits about a group's norm | Not in the fit |

## Bugs found afterwards

- **A leak.** Members seeded their noise by the round, so a recomputed update was identical. Two sums that
  differed by a one-row member gave its gradient with a cosine of 0.993; with new noise it is 0.11. The
  benchmark had assumed new noise instead of running the member's code twice. An independent check of
  the documented promises found it.
- A helper that restarted between offering its key and being appointed served under a new key, and
  honest updates were refused. The deterministic simulator found it; the appointment now names the key.
- A member that declared many rows and a small batch made the isolation rule zero its whole group. Its
  base weight is now limited first. A limit relative to the median row was wrong: it moved 8% of the
  legitimate weight among 3,000 members.
- With two live replicas, 12 members of 60 fraud rows form one group. A liar that added 2^20
  to a coordinate passed the range check and wrapped 9 of 12 sums. Less noise would lower the limit, but
  a value 64 times the honest norm would still pass and ruin the step. The next section has the fix.

## Suspects with two live replicas

A norm per member that two parties compute privately needs a dealer or more round trips. Instead, a member
whose multiplier fell to 1/16, or whose sum wrapped around, is screened in a group of 32 rows for eight
rounds. The helper knows the vectors then, so a liar can expose its partners, at worst as in the
`known_vectors` control: 0 of 1,380 rows in one job, and 6 in 30. An honest two-replica job on flights
had 38 of 6,214 fraud rows in a small group, in 10 of 19 rounds.

- The liar above is named in 10 of 12 rounds, and 2 sums wrap instead of 9. That job has no reference, so
  once the others are one group again, screening cannot tell the two groups apart: one round in nine is lost.
- Without a reference, 2^17 wrapped nothing, multiplied the scale by 5.7 per round, and left an AUC of 0.31
  instead of 0.805. A sum of four times the probe rows' gradient norm now makes suspects too: 0.77, and 0.804
  for 2^16. 2^15 stays unnamed (0.799), because it enlarges the probe's gradient as well. Small groups from
  the start would find it, but would expose every honest job of that size.
- Three two-replica attacks on flights, one seed each: 0.8884, 0.8967 and 0.8985; before, 0.8875, 0.9000 and 0.8997.

**Not fixed.** A member with under 32 rows can void its group's scores unnamed. Groups that fail repeatedly
are evidence but no proof, and none with one group. Voiding every group on searches (568 of 1,890 fraud
rows) gave 0.7184 against 0.7189, over three seeds.

## Costs

Against exact sums without groups, the mean AUC of five fresh seeds was 0.9048 against 0.9058 on flights,
and 0.9743 against 0.9737 on regional-300; mixed-1000 had 0.9357 against 0.9356. Three earlier seeds had
the opposite signs on the first two: +0.0003 and -0.0004.

For the round time, a scratch build sent 16-bit gradients without masks, used float32 products, and gave
the helper no shares to compute. On mixed-1000, alternating on a machine at a load of 50, a round took
7.54, 7.42 and 8.18 CPU-seconds with masks, and 5.90, 6.55 and 6.85 without. Wall times were 3.13, 2.46
and 2.68 s, against 2.25, 2.10 and 2.30 s. Adding 100 ms
between replicas added 252 ms to a round: 100 for the commit, and 149 for screening and opening. It
first added another 100, until the leader prepared the next round's vectors before the commit.

Secret noise ends bit-for-bit reproducibility on a cluster. The test that faults change no weight now
runs on the state machines, with every draw but the keys fixed.

## Roles without I/O

The in-process runner had its own copy of the sum, without masks or the range check. It now runs the production roles,
masks included. Under a profiler, masking is then a third of a mixed-1000 round in process. Zero masks would save about
half of that, but would be a second path again. A term costs about 120 µs in a loop, of which the two float64 products
take 46; no rearrangement that I timed was faster.

Batching the leader's arrivals exposed a race. A round could close after an update had arrived, and before the helper had
returned the products of its new key. A member that had read its files for longer than the slow-member timeout was then left
out of the round that had waited for it. A closing round now waits for those checks.

**Memory.** Each worker's reducer referred to its owner, and a leader's generators to the leader. Only a full collection freed
them, and replicas rarely run one. The reducer now holds the shares, and a discarded leader closes its generators.

| The leader's resident MiB on mixed-12, by quarter | Main process | Two workers |
|---|---|---|
| aceec95, 100 jobs | 528, 812, 1,218, 1,218 | 655, 1,663, 2,447, 2,448 |
| Then 100 epochs | 1,312, 1,418, 1,507, 1,507 | 2,448 throughout |
| 9aecd0e, 100 jobs | 215, 222, 220, 222 | 195, 194, 192, 192 |
| Then 100 epochs | 226, 227, 228, 228 | 187 throughout |

**Groups below their minimum.** Sixteen copies of 32 rows counted as 512, and a round with 20 fraud rows was screened as one
group. Members now declare distinct rows up to 512, such a class has no group, and the screener checks. A class of 120 rows is
still one group with two replicas: its products are those of the sum, which is opened anyway.

**A sum of one member.** With 3 of 12 members late, a quorum's fraud sum had a correlation of 0.9999 with one member's gradient.
I rejected a minimum of members per class. Two further members with one row each would meet it and change nothing, and a
consortium whose fraud rows are in one investigation unit could not train. The documents now say that the rules count rows.
