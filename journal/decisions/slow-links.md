# Elections on slow links, the cold start, and false credit reports

**Problem.** `simulate` with 1,000 members at 10 Mbit/s had elections in two of three runs ([flow-control.md](flow-control.md)).
The initial rate of 1 Mbit/s cost about 1.2 s of the reference deployment's first commit, and 5% of the members could slow
collection 8 times. All three concern the same controller.

## What the traces showed

I logged, twice a second, each simulated link's bytes and losses, the lag of its event loop, each stalled replica stream,
each heartbeat silence, and the four rate estimates. There were five causes. Each became visible once the one before was gone.

| Cause | Evidence | Change |
|---|---|---|
| The simulated network shared a process, and so the GIL, with the memory monitor's thread | Three of three runs had an election. Their loops stalled for 3.6, 4.9 and 4.7 s, and all replicas fell silent at once | The network has its own process. Longest stall: 0.33 s |
| The rate was an open loop. Stalled streams deliver nothing, so they report no delay; and 12 workers held reservations 60 ms ahead | 4,060 lost packets in a job; one replica stream lost four in a row, which is 3.75 s | Reservations are byte offsets, so they follow the rate. A window bounds undelivered bytes. 1,604 lost, at most two in a row |
| Connections that open during the storm of 3,000 handshakes take a full queue for their base delay | At 5 Mbit/s: 20 s with 400 losses a second, at a reported delay of 0 | Each ping carries a timestamp. A broadcast that keeps losing packets slows down for one ping interval |
| The last receipts of all members left at once, as they need no credit | 800 losses in 0.5 s; silences of 1.9 s | They are paced after a slow collection. In one run, no half second after the job's start then lost 100 |
| The handshakes themselves overflow the link | An election before the job in 2 of 14 runs at 5 Mbit/s | They now count as overload, which gives the long timeout. **One of the two came after that change** |

Retransmitted heartbeats were the first suspect, but the reproduced elections coincided with stalls of the simulator.
The other four causes are in the product.

Lost packets on virtual links, with 300 members, 12 workers and 10 Mbit/s; the mean of two seeds, in the first round and in the next three together:

| | 1 ms round trip | 20 ms of jitter | 30-80 ms round trip |
|---|---|---|---|
| Before | 311; 59 | 1,893; 380 | 1,420; 369 |
| Byte offsets, and an initial burst of 64 KB | 1,700; 10 | 2,521; 134 | 1,178; 133 |
| The window, slices sized by the proven rate, and a gain of 4 | 61; 0 | 372; 96 | 344; 234 |
| Draining by the upper quartile of the delays | 65; 0 | 327; 115 | 248; 143 |
| A gain of 3, sampling, a burst of 14 KB, and a gradual decrease | 78; 6 | 111; 151 | 126; 99 |

With every base delay 50 ms too high, a broadcast to 600 members at 5 Mbit/s lost 3,672 to 4,131 packets although pings
carried timestamps, because the queue never emptied. The pause gives 454 to 708.

| Rejected | Why |
|---|---|
| Slowing both directions whenever 15% of the samples are late | It halved those losses, but forged delays then slowed collection beyond the test's limit. The pause applies only to broadcasts, of which a member gets one share |
| A burst of 64 KB to members | At 1 Mbit/s, 32 streams retransmitted in step, and two replica streams lost four packets in a row. Peers have few streams, and get 128 KB |
| Pacing handshakes (not built) | The capacity is unknown then. A fixed rate that suits 5 Mbit/s takes 100 s for 10,000 members, and a small window lets idle sockets block the port |
| A longer maximum timeout (not built) | A silent leader must be replaced within 3 s |

## The cold start

First collection of 500 members on virtual links, in seconds:

| | 10 Gbit/s, 1 ms | 1 Gbit/s, 30-80 ms |
|---|---|---|
| Bound | 0.03 | 0.37 |
| Before | 0.71 | 1.20 |
| Byte offsets, and a burst of 64 KB | 0.14 | 0.93 |
| A gain of 4, applied at each delivery | 0.06 | 0.71 |
| A gain of 3 | 0.07 | 0.77 |
| A burst of 14 KB | 0.09 | 0.90 |

On loopback, the cost was never the three extra doublings: 12 workers had reserved 130 ms at the old rate.
A gain of 4 lost more in rounds 2 to 5 than it gained in the first.

The virtual links missed one regression. On separate machines, the broadcast is so short that the controller never measured
a congestion, kept its start-up gain, and overflowed the uplink in many rounds. Median collections of ten-round jobs took
0.38, 0.43, 0.52 and 0.39 s, and one job 0.67 s. The first delay on three connections now lowers the gain to 1.4 times the smoothed
rate: 0.41, 0.38, 0.37 and 0.38 s. The first commit took 2.6 to 3.1 s, against 3.2 s in one run before. Round 2 still takes 0.4 to 0.7 s.

One false congestion at the start of a round could cut the rate to a quarter. The capacity now falls by at most 6% per 10 ms.
With 40 ms of jitter, the worst later round of eight seeds went from 1.95 to 1.22 s.

## False credit reports

| Attack | Defence |
|---|---|
| Take credit and reconnect | Unused credit is charged to the name. A fixed initial 128 KB per worker still doubled a round at 10 Mbit/s, so it is 10 ms of the link |
| Many tiny slices with old timestamps | Samples are taken in proportion to bytes |
| Lower the capacity between rounds | It stays at the value that over a tenth of the members measured. Restoring it only when they return left each round's tail open to the attack |

On a virtual 1 Gbit/s link, 50 such members beside 1,000 honest ones now give later collections of 0.97 to 1.03 s, against 0.96 s.
The first takes up to 5.7 s, against 1.4 s. At 10 Mbit/s, 15 beside 300 that sent real bytes made later rounds up to 24% longer.

The first round is only partly protected, because nothing has been measured yet, and the hostile members are most of the
traffic at 1 Mbit/s. Keeping the start-up gain until a tenth of the members are delayed should close that (not built), at the price of
seconds of overflow on a slow link.

## Result

On 6c3ccd6, `benchmarks/faults/slow_links.py` ran 19 jobs in each simulator, with no election, new epoch or repeated upload.

## Fewer writes

A member's round took about six TLS writes. Now only one model per 2 ms of link time is acknowledged, advance credit travels
with the next model, and a credit exchange replaces a ping. A connection that has sent nothing for 6 s pings every 4.5 s. A longer
pause could make followers hear vanished members for long enough to cause a handover. With 1,000 idle members, a replica's two
workers took 0.23 cores before, 0.13-0.15 with the pause, and 0.11 once their timers shared wake-ups (single runs, on a loaded machine).

## Smaller findings

- "Future exception was never retrieved" came from uvloop, when a dial was cancelled during a reset. `start_tls` logged another
  error in more cases. The dial now shuts its socket down and awaits the failure.
- Fault schedules 5131 and 5531 fail on a4655ff. They pass with the replication changes of 417f8f8 and 768eaa6 applied to it.
