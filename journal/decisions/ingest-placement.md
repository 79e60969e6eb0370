# Where members' updates are ingested

**Problem.** No single process can serve 1,000 members, so connections live in workers. They can be the
leader's workers (the product), or the workers of every replica, which forward only summaries, partial
sums and held-out scores. The second design uses the followers' idle cores and network links.

**What was built.** [experiments/ingest_on_every_replica](../../experiments/ingest_on_every_replica) runs the
product's `Coordinator` and `Ingest` unchanged. Each follower relays its workers' messages over one extra
mutual-TLS connection, and a message for several workers crosses it once. Failover is left out.

**Method.** `benchmarks/speed/compare_jobs.py`, three alternating jobs of 30-60 rounds each, without their
first 10 rounds. `mixed`, 1,000 members, 40 million rows. Three replica machines with 7 workers each, and
three member machines, all 8-core virtual machines (AMD EPYC) whose network is a software tunnel. For the
delays there were two sites: the leader with a third of the members, and both followers with the rest. So
in the second design every member is next to its replica, which is that design's best case. Delay between
the followers would change neither design.

| Median round, ms | Leader's workers | Every replica |
|---|---|---|
| No added delay, the kernel's 200 ms minimum retransmission timeout | **155, 156, 153** | 331, 322, 316 |
| No added delay, `net.ipv4.tcp_rto_min_us=10000`, as in all rows below | **158, 175, 162** | 175, 192, 178 |
| 30 ms between sites | **274, 285, 299** | 302, 328, 315 |
| 80 ms | 521, **477, 479** | **462**, 538, 521 |
| 30 ms, and each replica limited to 1 Gbit/s | 428, 466, 470 | **361, 351, 363** |

At least 99% of the members took part on average in every job, and the AUCs overlap.

| Phase at 80 ms, range of the three medians, ms | Leader's workers | Every replica |
|---|---|---|
| Collect | 276-307 | 175-207 |
| Sum | 4-5 | 86-94 |
| Evaluate | 8-9 | 80-81 |
| Commit | 149-166 | 95-152 |

- **The first row is an artifact, and nearly became the result.** The tunnels drop some of a burst of
  models, and a lost message with nothing behind it waits for a 200 ms timer. The second design hit
  that in every round and the first in a minority (p99 364-410 ms). The kernel's counters showed it: about
  10,000 loss probes and timeouts on each follower.
- **Three times the workers did not shorten the collect phase** (127-137 ms against 102-124). We expected
  it to. We did not profile why; the 24 cores of the members and the tunnels are the likely limit. With
  one machine per member the second design could look better.
- **Under delay it trades a cheaper collect phase for two more round trips.** Screening must see every
  summary before any sum, so one is inherent. The other is not: scoring the held-out table on the leader
  alone would save about 70 ms at 80 ms, and we estimate that it would then lead by 5-10%. We did not build that.
- **It wins when the leader's link is the limit,** by 22% at 1 Gbit/s.

**Choice.** The leader's workers. They are 10% faster on a fast network, and the other design's gain needs
a slow link at the leader, which a larger machine fixes. The second design would also put every follower
on each round's critical path: a paused follower would hold a third of the updates, where today its failure
costs nothing. It is the design to revisit if leader bandwidth cannot be bought.

**Worker count.** The default was half of the cores. On 8 cores, 4 workers took 187, 208 and 194 ms
against 158, 175 and 162 with 7 (with the 200 ms timeout: 215, 203 and 192 against 155, 156 and 153). The
default is now one less than the cores.
