# The CPU time and bytes of a member's round

**Problem.** A member's round cost 9 to 23 times its hardware limit in each part. The goal was a third of that time, fewer bytes on the
share holders' links, and 10,000 members without worker hosts. The plan was to replace credit by paced models, and to compile the
share holders' loops. **The first part of that plan was wrong, and the goal is missed.**

## Roofline

µs of CPU time per member and round, from a sampler in the main thread of every process, on an idle machine of 32 vCPUs (AMD EPYC). Each cell is
one job. *Before* is 84a5af00, and *after* has the frames and the compiled loop. card_window ran on simulated sites, with 111,000 values
per class in a network round. The limits are for one whole core: 100 GFLOP/s, AES 5.4 GB/s, SHA-256 1.1 GB/s, and TLS with sockets 0.6 GB/s.

| | mixed-1000: limit | Before | After | card_window, network: limit | Before | After | Boosting: limit | Before | After |
|---|---|---|---|---|---|---|---|---|---|
| Member: gradient or histograms | 71 | 1,362 | 1,439 | | 21,941 | 22,205 | | 10,055 | 10,171 |
| Member: masking | 20 | 267 | 277 | 165 | 1,044 | 1,068 | 24 | 241 | 212 |
| Member: frames, TLS, credit | 210 | 562 | 447 | 1,680 | 2,206 | 1,902 | 240 | 763 | 545 |
| Member: digest, record, session, and the simulator's history | 96 | 581 | 443 | 810 | 1,826 | 1,443 | 118 | 733 | 526 |
| Workers: shares | 38 | 456 | 268 | 316 | 4,539 | 1,646 | 46 | 873 | 523 |
| Workers: frames, TLS, credit | 210 | 878 | 707 | 1,680 | 4,370 | 3,854 | 240 | 1,214 | 1,021 |
| Workers: held-out and reference rows | | 531 | 490 | | 3,923 | 3,716 | | 2,615 | 198 |
| Workers: digest, state machines, channel | 48 | 222 | 241 | 405 | 856 | 1,409 | 59 | 470 | 420 |
| Main processes | 40 | 196 | 177 | | 2,061 | 2,087 | | 897 | 827 |
| **Total** | | **5,055** | **4,489** | | **42,766** | **39,330** | | **17,861** | **14,443** |

Learning is 43% of the time on mixed-1000, and 66% and 72% on card_window. So even free transport and masking could not reach a third.
A vCPU of a busy machine has about half of a core's speed, which is a part of every ratio.

## Result

mixed-1000 with `--rounds 20`, seeds 41 to 43, alternating on that kind of machine, without the sampler. 6bac81a5 also has proposals and staging.

| | CPU ms per member and round | To target, s | Round, ms | Rounds to target |
|---|---|---|---|---|
| 84a5af00 | 5.44, 5.50, 5.57 | 8.0, 6.3, 6.6 | 388, 375, 396 | 12, 9, 9 |
| 6bac81a5 | 5.15, 4.88, 5.03 | 7.4, 6.7, 6.3 | 436, 380, 400 | 10, 10, 9 |
| 6bac81a5, staged | | 4.1, 4.7, 3.9 | 379, 365, 365 | 9, 10, 8 |
| Flower, with 300 sampled clients | | 6.6, 7.2, 6.2 | 395, 433, 402 | 11, 12, 11 |

The CPU time fell by 9%, and a round is no shorter. On one machine it uses 40% of the cores: the leader's step, snapshot and preparation run in sequence,
and the members' work is hidden behind them. Flower's clock includes 2.0 to 2.1 s in which its clients read their files, and a staged job's does not.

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

## Proposals on slow links

`slow_links` had a handover with 1,000 members at 5 Mbit/s. Models now left while their version was replicated. On virtual links, that delays
the commit from 2.1 s to 8-12 s, and the start of a broadcast stalls some connections for over 3 s. The round had lasted over 45 s, so `Health` took
the job for stalled, and those members for cut off. Before, the commit had ended that state first. The leader now sends no proposal after a
collection of over 20 s, where it saves little.

The next run reported stale model files. The promoted model needs about three minutes at that rate, and `simulate` watched the members in a fixed order,
so it saw no progress while the first one waited. Any member's file now counts. Two further jobs then had no election, and second rounds of 158 and 161 s.
That is more than twice the 60 s at 10 Mbit/s, and I did not trace why.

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
machines and tests keep the float64 form. The boosting stage's workers no longer import Numba one by one. That is probably why their scoring
fell from 2,615 to 198 µs per member in rounds 3 to 12 of that stage.

## Simulated members

Members that share a process computed all their updates before any of them read its credit. They now yield to the event loop after each group of six.
Switched every 3 s within one job on mixed-1000, that gave median rounds of 376 ms against 388, and 384 against 395. No deployment gains from it.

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
The deterministic simulator ran three rounds of 10,000 members at 1 Gbit/s, with every member in each, no election and no repeated upload.

## Not changed

| Candidate | Possible gain, µs | Why not |
|---|---|---|
| XXH3 under the payload's SHA-256 | 135 | The digest in a member's record and in the log would no longer identify a payload against its sender |
| Float32 between the float64 products of held-out scores | 130 | It changes the last bit of stored models' scores, and makes unequal scores of equal rows likelier |
| Fewer array calls in a member's gradient | About 100 | The profile is flat: no function has 13%. A compiled network would be a second implementation |
| Advance credit for every member, on one machine | 250 | Switched every 3 s within one job, it gave rounds of 395 ms against 388 |
| Members' file polls | | They run every 10 s, not in every round |

I also tried to fix the low link estimate behind a busy proxy, by accepting a lasting delay as the route's whenever the capacity is far below
the opposite direction's. The first round fell from 42 to 13 s, which still fails its test, and a link with a slower inbound direction lost three times the packets.
