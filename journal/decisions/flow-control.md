# Flow control and failure detection under load

**Problem.** With 1,000 members and 400 columns on 1 Gbit/s replicas, aceec95 committed one version in 360 s and went
through 120 terms. Uploads overflowed the leader's link, heartbeats were lost with them, and each election made every
member upload again. The upload pacer (`experiments/upload_pacing/delivery_rate.py`) counted uploads, not bytes, and
covered neither role messages, catch-up, broadcasts without an answer, nor uploads to another replica.

## Roofline of the reference deployment

Three replicas at 1 Gbit/s, 55 to 80 ms apart, and `mixed-1000`. Written before the work.

| Part of a round | Bound, s |
|---|---|
| 107 MB into the leader, and a round trip to the members | 0.86 + 0.06 |
| The same if half goes to the helper; with 20-bit masks too | 0.43 + 0.06; 0.27 + 0.06 |
| 29 MB of models out of the leader, meanwhile | 0.23 |
| Leader, screener, helper, leader | 0.095 |
| The step and the held-out scores | 0.07 of CPU time |
| Replication to the nearest follower | 0.065 |
| **Round** | **1.15; 0.72; 0.56** |

The target takes 12 to 14 rounds, and the first commit about 3 s. So flow control alone can give about 17 s, and 10 s
needs a third of the bytes and a link that is over 90% full.

## What the link does

Plain TCP with BBR: one machine requests 107 KB from each of 1,000 connections, 30 and 80 ms away, at a fixed rate. The
bytes need 0.86 s. Four more connections exchange 100 bytes without a pause. Two runs each.

| Request rate / capacity | Initial burst | Last answer, s | Longest wait of a small message, s |
|---|---|---|---|
| 0.9 | | 1.03, 1.03 | 0.09, 0.09 |
| 1.0 | | 0.94, 0.94 | 0.10, 0.10 |
| 1.0 | 40 ms | 0.93, 0.92 | 0.11, 0.11 |
| 1.0 | 80 ms | 1.21, 1.20 | 0.44, 0.56 |
| 1.1 | | 1.24, 1.23 | 0.40, 0.39 |
| 1.25 | | 1.26, 1.41 | 0.54, 0.56 |
| All at once | | 1.42, 1.40 | 1.02, 0.55 |

100 Mbit/s gave the same picture. The queue holds about 50 ms, and 10% too much already costs a heartbeat its whole
timeout. That ruled out my first plan, a BBR-like rate of 1.25 times the peak. The controller must see the queue before
it overflows. Separate heartbeat connections alone are no cure either, since the probe's small messages had their own.

## Design

| Choice | Alternative (reasoned, not built) |
|---|---|
| Credit inside `Connection`, so no state machine knows of it | Credit with each model: the helper sends no model, and a member's computing time would enter the delay |
| A rate | A window: a cold connection takes two round trips and a warm one takes one, so the right window changes twofold between rounds |
| One-way delay from timestamps | Round-trip time mixes the two directions' queues. The kernel's is blind behind a proxy |
| One estimate per machine, in shared memory without a lock | One per worker diverged in wide-area.md. A lock would let a paused worker stop the others |
| Outbound pacing too | Receivers cannot protect a sender's link from its own broadcast, which is now the larger direction |
| Advance credit for the members that asked first | For all: the burst above. For none: one more round trip per round |
| A thread that only sends heartbeats and votes | Consensus in a thread or process: the log's interface is synchronous, and every commit would wait for the GIL. The cost is that a busy replica answers a vote late |

## The controller's failures

`benchmarks/speed/link_utilization.py`, on virtual time. Each row adds one change to the row above.

| Change | 1 Gbit/s: median round, s; packets lost in 7 rounds | Why |
|---|---|---|
| Capacity = mean delivery rate while the delay is high | 0.99; 68 | With 80 ms of jitter the rate fell until a round took over 1,000 s. Late retransmissions cut the outbound estimate to 30% |
| The highest mean, only while transfers wait; a threshold that follows the jitter | 1.01; 1,479 | Jitter: 1.29 s. But short broadcasts never left the start-up phase |
| Any congestion of many connections ends start-up | 0.96; 55 | At 5 Mbit/s, a full queue looked like jitter, and hid itself |
| Jitter counts only while some delays are low | 0.96; 15 | |
| Slower growth near the capacity; delay on a nearly idle link is ignored | 0.97; 0 | On one machine, busy processes had cut the outbound rate from 689 to 169 MB/s |

The threshold once rose to twice any delay that lasted 2 s, to yield less to other programs. At 1 Mbit/s that exceeded
the whole queue, and the rate grew to four times the capacity. It now rises only to the lowest delay seen.

Two faults appeared only in `simulate` with 1,000 members, at 20 and 100 Mbit/s:

- The operator uploaded the held-out table on an unlimited path, which raised the inbound estimate to 319 MB/s on a link of
  2.5 MB/s. Epochs broke, members uploaded 5 times, and no version committed in 60 s. Members now have estimates of their own.
  A new estimate starts no higher than the machine's lowest, or else jobs at 1 Mbit/s had 6 elections in 6 runs.
- The simulated link itself carried only 8 of 100 Mbit/s when its timers were late. Collection fell from 10-16 s to 3.3 s.

## Failure detectors

`testing/deterministic/overload.py`: whole jobs of 60 members, from 1 Gbit/s to 1 Mbit/s.

| Rule added | Jobs with an election | With a new epoch but no election |
|---|---|---|
| The timeout grows after a long silence of a live peer | 2 of 12 | 1 of 12 |
| A replica whose transfers have waited for 1.5 s announces that, and all use the longest timeout | 1 of 52 | 3 of 52 |
| Also during the first burst; the wait for the noise seed counts only while the helper answers | 0 of 48 | 0 of 48 |

Backoff alone was my wrong guess: it learns from the first long silence, and that one already causes the election. A
constant 1.6 s would do too, but would add over a second to every silent failure. With these detectors but without credit,
200 members at 20 Mbit/s took 22 to 24 s per round instead of 8.4 s, and a quarter missed a round.

The epoch's own backoff, which each commit reset, is gone: it asks the log's detector. So is the rule that skipped an
interval with 16 uploads.

Longer timeouts add up. In 5 of about 5,600 fault schedules, commits did not resume within the required 10 s:

| Cause | Change |
|---|---|
| A follower with a blocked disk kept a leader in place that could confirm no read | It no longer counts once a read is overdue. My first fix ignored the disk, and would have deposed a leader whose read waited behind a transfer |
| A helper's failure took two long timeouts to detect | One long and one short |
| Campaigns used the long timeout too (two schedules) | Only the suspicion of a known leader does |
| The simulator's second payload was malformed | Fixed in the simulator |

## False credit reports: the first attempt

On a virtual 1 Gbit/s link, 50 of 1,000 members announce 4 MiB, send 100 bytes every 20 ms with old timestamps, and reconnect
every second. The others' collection then takes 3.1 to 4.2 s instead of 0.43 s: between rounds only these members deliver, so
their rate passes for the capacity. False demand alone gives up to 0.9 s.

I let the capacity fall below half of the peak only if a tenth of the peers were delayed
(`experiments/upload_pacing/delayed-share.patch`). That gave 2.1 to 2.9 s, with each reconnection counted as a new peer, and
failed the utilization test for large models, so it was not adopted. The next attempt should charge unused credit to a
member's name across connections; [slow-links.md](slow-links.md) does.

## Closing a round

At 50 Mbit/s the first round closed with 85 of 100 members, because it waited only 0.25 s after its quorum. Later rounds
waited at most 6 s, which would waste a quarter of the uploads in a round of a minute. A round now stays open while
answers keep arriving, for at most as long again as its quorum took. That replaced the four first-round exceptions. Each
of 19 deletions of a rule in `rounds/policy/timing.py` fails a test.

## Each change alone

Single runs. On the reference deployment, credit alone took the median collection from 1.29-1.42 s (wide-area.md) to 1.00 s,
against the bound of 0.92 s. Uploads to the helper and shorter masks then gave 0.46 s.

On the final code a round takes 0.67 to 0.77 s against the bound of 0.56 s. Both inbound links run at 1 Gbit/s for most of the
collection's 0.37 s. Shuffling the broadcast and skipping pings were not measured alone.

| Fault | aceec95 | Now |
|---|---|---|
| Links between replicas at 1.6 Mbit/s | 1 version in 45 s | 9, with no election and no new epoch |
| The leader's bytes reach no member | It leads for 33 s | Commits resume after 5.4 and 5.9 s. A member's pings say that it hears nothing |

## The initial rate
`simulate` with 100 members at 1 Mbit/s had an election in its first seconds in both of two runs, because the
operator's upload started at 10 Mbit/s. With 1,000 members at 5 Mbit/s, a third of round 1 took 90 s, and then the
leader handed over. The rate now starts at 1 Mbit/s.

| Members, Mbit/s | Runs | Elections | Round 2, s |
|---|---|---|---|
| 100, 1 | 2, and 3 that were ended after 55 s | 0 | 79 |
| 1,000, 5 | 1 | 0 | 73 |
| 1,000, 10 | 3 | **2, 1** and 0, all before version 1 | 33-36 |

The last row's runs shared the machine with other simulations. Its cause was not traced: heartbeats may have waited
for TCP's retransmission, or the simulated link for a core. A higher limit on the timeout under overload is untried.
A fast link now needs three more doublings. On one machine, mixed-1000's first commit took 2.56, 2.71 and 2.60 s,
against 2.16, 2.52 and 2.44 s, alternating. The cost was not measured on separate machines.
[slow-links.md](slow-links.md) traces these elections, and recovers that time.
