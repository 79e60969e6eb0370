# The CPU time and bytes of a member's round

**Problem.** A member's round cost 9 to 23 times its hardware limit in each part. The goal was a third of that time, fewer bytes on the
share holders' links, and 10,000 members without worker hosts. The plan was to replace credit by paced models, and to compile the
share holders' loops. **The first part of that plan was wrong, and the goal is missed.**

ROOFLINE

## Frames

A prototype had attributed half of a worker's transport time to credit accounting. Most of that was the cost of its *frames*: each report
passed through the generator-based parser of `websockets`, in slices of 16 KB, and each upload was XOR-masked and copied four times.
Inside mutual TLS no proxy sees a frame, so WebSocket's framing bought nothing. `transport/frames.py` replaces it in 60 lines, and
also serves the workers' channel. The HTTP upgrade stays, and a frame's header is still a valid WebSocket header, so 0.4.0 reads its refusal.

`benchmarks.speed.transport_cost`, 19 KB down and 106 KB up, µs per member round; single runs on a loaded machine:

| | Worker | Member |
|---|---|---|
| WebSocket frames, credit | 555 | 388 |
| WebSocket frames, no flow control | 348 | 308 |
| **Own frames, credit** | **349** | **264** |
| Own frames, no flow control | 256 | 250 |

Of the worker's 349 µs, the interpreter has 140, encryption 73, the kernel 72 and copies 45.

## Paced models (rejected)

The table's last two rows bound the gain of deleting credit: 107 µs, or 2% of a member's round. `experiments/paced_models/compare.py`
gives the cost, on virtual links of 1 Gbit/s with round trips of 30 to 80 ms. Cells are the median collection of six rounds.

| Members, upload, longest computation | Credit, s | Paced models, s | Lost packets: credit; paced |
|---|---|---|---|
| 1,000, 106 KB, 30 ms | 0.53 | 0.50 | 68; 68 |
| 300, 130 KB, 150 ms | 0.33 | 0.36 | 0; 0 |
| 300, 890 KB, 300 ms | 1.19 | 1.40 | 128; 223 |
| The first row, with the helper at 300 Mbit/s | 1.48 | 2.22 | 38; 5,321 |

- With credit, a member computes while it waits for the link. A paced model starts that computation only at the member's turn.
  Sending the slowest members' models first would recover some of this (not built).
- The helper sends no model, so it cannot protect its link. That link also carries its heartbeats.
- The rate controller stays in both designs, so about 200 lines would have gone.
- With the unchanged start-up rule, a paced first round took 92 s or more. I did not tune that, and the table's first rounds use credit.

## Stragglers

The trace of the second row showed the real cost of credit: the link was idle for the last 80 ms, while the slowest members asked for credit.
A member that finds the link idle now gets advance credit, from a budget that is half as large again.

| 300 members, 130 KB; longest computation | Before, s | After, s |
|---|---|---|
| None | 0.232 | 0.232 |
| 150 ms, with many slow members | 0.314 | 0.293 |
| 250 ms, with a few; two seeds | 0.357, 0.320 | 0.295, 0.320 |

Announcing an upload when the model arrives would cover every member. It needs the upload's size before the computation, or a way to return
credit: after a change from 890 to 130 KB, all members would hold credit for six rounds. It was not built. `simulate` shows neither
effect, because it delays a member's whole messages and not its credit.

## The share holders' loop

The float64 product was limited by its matrix: 16 vectors of 16,000 entries take 2 MB, and left the cache between two batches.
The compiled loop reads them as int8, and works modulo 2^32. µs per share, in a loop on one core:

| | 16,000 values | 111,000 values |
|---|---|---|
| Float64, eight shares at once, as before | 42 (128 in a job) | 484 |
| Float64, one share | 44 | 402 |
| `einsum` on int32; with int8 vectors | 69; 132 | 445; 1,267 |
| Numba, one vector at a time | 27 | 192 |
| **Numba, four vectors on blocks of 4,096, with the weighted sum** | **15** | **85** |

Loading Numba takes 0.65 s and 130 MiB. The fork server does it once for all workers, and only if there are at least three, so small
machines and tests keep the float64 form. The boosting stage's workers no longer import Numba one by one. That took their scoring
from 2,615 to 198 µs per member in rounds 3 to 12 of that stage.

## Bytes: no safe reduction

| Idea | Why not |
|---|---|
| A ring of 24 bits | With weights applied by the members, and a random rotation, the sum would fit. The products would not: an honest one reaches 2^22, the noise that hides it 2^24, and the range check needs 4 more bits |
| 24 or 28 bits for small batches, with weights that are multiples of 256 or 16 | Their rounding error grows 20-fold for a quarter of their bytes, or up to twofold for an eighth. A fourfold error had cost 0.003 AUC with 10,000 members |
| Masked values at the screener | It would need the vectors, and would then know the subspace of the products that it opens |
| The same with blinded vectors, where each member sends the blinding's products | A member could then shift its products with the predictable vectors, and break the checksum |
| A better split between the two holders | Already even, also in a job's first round |

All five are calculations. Only fewer coordinates reduce the bytes.

## 10,000 members

On one machine of 32 vCPUs, with seven workers per replica and no hosts, mixed-10000 reached .9319 at version 6, with no election (one run,
with the sampler). A round took 2.1 s, of which the leader's workers used 8.5 CPU seconds and its main process 0.9. The first commit took 18 s.
In a run with 2,500 members, 80% of that wait was for members that share a process and read their files one after another.

Links decide on separate machines. A member uploads 92 KB, so each holder's link needs 3.68 s per round. On virtual links, a collection
took 3.86 s, and the first 4.30 s. Six rounds therefore take 24 s of collection and about 3 s of other phases, before the job's start.
**25 s needs fewer coordinates, fewer rounds or worker hosts.** `simulate` cannot check this with limited links, because one process relays all connections.

## Not changed

| Candidate | Possible gain, µs | Why not |
|---|---|---|
| XXH3 under the payload's SHA-256 | 135 | The digest in a member's record and in the log would no longer identify a payload against its sender |
| Float32 between the float64 products of held-out scores | 130 | It changes the last bit of stored models' scores, and makes unequal scores of equal rows likelier |
| Fewer array calls in a member's gradient | About 100 | The profile is flat: no function has 13%. A compiled network would be a second implementation |
| Members' file polls | | They run every 10 s, not in every round |

I also tried to fix the low link estimate behind a busy proxy, by accepting a lasting delay as the route's whenever the capacity is far below
the opposite direction's. The first round fell from 42 to 13 s, which still fails its test, and a link with a slower inbound direction lost three times the packets.
