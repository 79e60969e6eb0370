# Fewer bytes on the leader's link

> Superseded in part by [Masks are uniform over the whole ring](uniform-masks.md).

**Problem.** With three replicas on 1 Gbit/s links in three sites, mixed-1000 took 23 s to its target, and 80% of a
round was the wait for the leader's link. A member uploaded 107 KB per round, and downloaded 29 KB.

## Roofline

A round cannot overlap its phases, because each needs the previous one's result. The members' round trip (0.055 s),
screening and opening (0.095 s), the step with the held-out scores (0.07 s) and the commit (0.055 s) make 0.275 s.
The busiest link direction adds its bytes. The helper's route adds 0.03 s, for the last products to reach the leader.

| Design | Busiest direction, MB | Its time, s | Collection, s | Round, s |
|---|---|---|---|---|
| 32-bit masks, all to the leader | 107 | 0.86 | 0.91 | 1.13 |
| 20-bit masks | 67 | 0.54 | 0.59 | 0.81 |
| Both share holders | 54 | 0.43 | 0.51 | 0.73 |
| Both of these | 34, beside 29 of broadcasts | 0.27 | 0.36 | 0.58 |
| Both share holders, 16-bit masks, and the weight grid | 27 | 0.22 | 0.30 | 0.52 |

The target of 10 s for 14 rounds therefore needs rounds at the roofline, and a first commit within 2.5 s.

## Each change alone

Three replicas of 8 cores, 55 to 80 ms apart, and 1,000 member processes on 20 machines. One run each, with the code
of 9aecd0e and the patches in `experiments/upload_variants/`. All have the same flow control. The election picks the
leader, and machine 1 needs 0.06 to 0.12 s more for the other phases, so compare the collection.

| Design | Median collection, s | Median round, s | To target, s | Leader |
|---|---|---|---|---|
| 32-bit masks, all to the leader | 0.99 | 1.27 | 26.0 | 2 |
| 20-bit masks | 0.67 | 1.03 | 17.2 | 1 |
| Both share holders | 0.58 | 0.88 | 14.5 | 0 |
| Both of these | 0.44 | 0.74 | 13.3 | 0 |
| **Both, and the weight grid** (at 14 KB) | 0.37 | 0.79 | 14.3 | 1 |

With the grid, both incoming links ran at 940-1,020 Mbit/s for most of the collection. A run with 16-bit masks failed
through a bug in that patch, which is fixed; it was not repeated, because the leak below had already decided.

## Uploads to both share holders

The two holders' arithmetic was already symmetric, so the work is in the failures. An update now needs two connections,
and the helper sends no receipts.

| Question | Choice | Rejected |
|---|---|---|
| An upload to the helper is lost | The member repeats the update on the leader's route when that connection closes. The leader keeps one slot per route, and checks the first that is complete | An acknowledgement before the leader's part costs a round trip in every round. A timeout at the leader fires in vain under load |
| Two helper workers get one upload | Each labels its products with a random ID, and sums only uploads that the plan names by that ID | Removing duplicates in the main process and in every relay |
| Which workers take uploads | Each says so on its own connections | Assuming it: a worker host that joins during an epoch has no secrets |
| A third link, at the screener | Not used | It would need the vectors, and then knows the subspace of the products that it opens |

The deterministic simulator found one stall in its first 400 schedules: a helper with a wiped disk did not know the
members' names yet, and held their uploads for ever. It now offers the route only to members that it knows.

The costs are half as many messages again, and half a replica round trip per round, which a small consortium pays without a gain.

## Mask width

The sum needs 32 bits, but a member's integers have 5 to 7. With perfect hiding, the explicit share must be uniform in the
whole ring. I looked for a way to widen a small uniform share, and found none that is cheap. The carry is a product of one
bit of each holder. It is sparse, so a distributed point function could share it in a few hundred bytes, but each one costs
a pass over all coordinates. Rejection sampling of the mask only moves the leak to the other holder.

So masks are integers from a triangular distribution, and hide statistically. An earlier prototype paid for 16 bits with four
times coarser integers. Keeping the scale, and sending the rare larger value whole, leaves every sum bit for bit as it was.
Only privacy is then traded.

`benchmarks/privacy/mask_leakage.py` gives the divergence, in nats per job, of a member's masked values from bare masks. A row
of 34 columns needs about 50. Cells are the largest over all members and both classes, for one job of a4655ff.

| Data | Batch rows | 16 bits | **20 bits** | The noisy products | The opened sum |
|---|---|---|---|---|---|
| mixed-1000 | 1 | 0.26 | 0.003 | 0.000005 | 5.4 |
| mixed-1000 | 2-31 | 3.8 | 0.024 | 0.0002 | 40 |
| flights | 1 | 0.17 | 0.002 | 0.000003 | 8.2 |
| flights | 2-31 | 5.9 | 0.037 | 0.0003 | 700 |
| regional-1000 | 1 | 0.96 | 0.009 | 0.00002 | 5.9 |
| regional-1000 | 2-31 | **290** | 1.8 | 0.04 | 190 |
| regional-1000 | 32 or more | 490 | 2.9 | 0.04 | 240,000 |

With 16 bits, one job's uploads can reveal as much of a small member as the sum does, and with its name. That would buy 0.06 s
per round. 18 bits gave a thirteenth of those figures. With 20, the worst small batch would reach 50 nats after 30 jobs on the
same rows, shared among all of them, while the sums give a hundred times as much.

The row fit agrees. On regional-1000 it recovered 1,059 of the 1,380 most exposed fraud rows from unmasked gradients, and none
from the mean of 1,000 masked copies (lowest error 2.05, against a limit of 0.25). Legitimate rows were not fitted.

**A wrong guess.** I expected 20-bit masks to reveal less than the noisy products already did, because four of the vectors are
aimed at likely gradients. The masks reveal 50 to 700 times more.

## The weight grid

With uploads at 34 MB per link, the 29 MB of broadcasts delayed the last members. Weights are now multiples of a power of 2
near 0.04 / sqrt(input width). Cells are means without / with the grid, in process, on seeds from 901; their standard errors
are 0.0002 to 0.0009.

| Step | Data | Seeds | Final AUC | Rounds to a fixed AUC | Broadcast, KB |
|---|---|---|---|---|---|
| 0.08 | mixed-1000 | 5 | .9365 / .9361 | 13.2 / 13.8 | 29 / 14 |
| 0.08 | regional-300 | 5 | .9727 / .9728 | 12.8 / 12.4 | 33 / 16 |
| 0.08 | flights | 5 | .9057 / .9046 | 8.2 / 8.2 | 87 / 73 |
| 0.08 | mixed-12 | 5 | .9340 / .9346 | 14.2 / 14.4 | 68 / 54 |
| 0.08 | parities-100 | 5 | .8172 / .8167 | 2.8 / 2.8 | 40 / 37 |
| 0.08 | wide-20 | 5 | .7463 / .7462 | 2.0 / 2.0 | 38 / 36 |
| **0.04** | mixed-1000 | 10 further | .9362 / .9360 | 13.8 / 13.5 | 29 / 16 |
| **0.04** | flights | 10 further | .9038 / .9040 | 9.3 / 8.0 | 87 / 76 |

No difference is significant. The finer step was chosen because 16 KB is already off the critical path. On regional-300 with
hostile large holders of fraud rows, three seeds gave .9672 / .9681 under `shared_noise@0.12`, and .9651 / .9655 under
`input_injection@1`. The rounding to a power of 2 came after the table's runs, and before these. An observer knows the
broadcast's weights exactly in both designs.

## What it cost on one machine

There no link limits a round, and it became slower: 302 ms at e2de0f2, against 240 ms at aceec95 (medians of five alternating
jobs on 32 idle vCPUs). Preparation and collection rose from 135 to 187 ms, and the other phases stayed at about 110 ms. At
8f09dcb, which had both routes, 20-bit masks and byte credits, the difference was 17 ms, on a busier machine. The rest came with
later changes, probably the members' hard negatives; I did not separate them. The first commit comes 0.4 s earlier.

The target of 3.5 s is missed: it takes 5.3 s, against 5.0 s. It would need a first commit after 1 s, and rounds of 200 ms.

| Attempt | Result |
|---|---|
| No bfloat16 copy of an update; arrays in place of per-member objects; one AES call for all products' noise | Screening and opening fell from 27 to 22 ms. No gain in the collection was visible |
| Other tile sizes, a transposed product, or the weighted sum in float64 | 344 to 557 µs per 16 terms, against 375. The float64 product alone takes 283 |
| A profile of 20 rounds | No single cause. In a member, the gradient takes twice as long as masking and sending together |
| Send members the helper's key only after the helper has confirmed its role | In an epoch's first round, about 90% of the uploads still go to the leader, which costs 0.3 s on 1 Gbit/s links. In a local test, the helper's workers still offered their route too late, probably because they were loading the job. Not kept |

## Prototypes that were not built

They ran in process on aceec95, with one to eight seeds. Bytes are by count.

| Design | Upload reduction | Result |
|---|---|---|
| 16-bit masks with four times coarser integers | 2 | Equal on flights and regional-1000; .9429 against .9455 at 10,000 members |
| 50 sqrt(P) coordinates per round, with the others predicted from the curvature | 2.5-2.7 | Equal on the presets. `input_injection@1` cost 0.0035 more. With the previous row and a grid, trees-40 lost 0.0035 |
| The same with 30 sqrt(P) | 4.1-4.5 | 1-5 more rounds; up to 0.0014 lost |
| The same without the prediction | 4 | A further 0.002-0.003 lost |
| An eigenbasis of the outputs | 4 | 0.005 lost at round 20 |
| One vector for both classes | 1.65 | regional-1000: .9682 against .9693. Groups and screens are per class |
| A legitimate batch of 32 rows or none | 1.2 | regional-1000: .9686 |
| Whole vectors only from large members | 4 | regional-1000 lost 0.005-0.016 at round 20 |
