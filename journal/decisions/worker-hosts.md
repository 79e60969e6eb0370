# Worker hosts

## Problem

On three sites with 1 Gbit/s per machine, 80% of a round of 1,000 members was the wait for the leader's link, and
10,000 members collapsed. Every upload entered one machine. Smaller uploads divide that time by a constant, but do
not let an operator buy speed with machines.

## Roofline, written before the code

An upload was 107 KB, so one link takes 0.86 ms per member. A worker spent about 0.9 ms of CPU time per member.
A round has one round trip to the members and 2.5 between replicas, 0.24 s in all, and about 0.1 s of serial
computation at 1,000 members and 0.25 s at 10,000. With seven workers per host, the link is the limit, not the cores.

| Members | Hosts | Link, s | Workers, s | Round, s |
|---|---|---|---|---|
| 1,000 | 1 | 0.86 | 0.13 | 1.20 |
| 1,000 | 4 | 0.21 | 0.03 | 0.55 |
| 10,000 | 1 | 8.6 | 1.3 | 9.1 |
| 10,000 | 8 | 1.07 | 0.16 | 1.56 |

So eight hosts shorten collection at most 7.6 times, counting the members' round trip. A job of 25 rounds with
10,000 members cannot end in 35 s through hosts alone: it also needs smaller uploads, and a main process that
takes far less than the 1.4 s of CPU time per round that it took then.

## How members reach a host

| Option | Judgement |
|---|---|
| The replica's DNS name resolves to all of its hosts (the first plan) | Not built. Deployments with IP addresses in `member.toml` could never add a host. Resolvers sort and cache addresses, so shares are uneven, and open connections never move to a new host |
| A load balancer in front | Not built. Its link is the same bottleneck |
| Redirect, and close the first connection | Not built. A member would notice a silent host only after 3 to 4.5 s, and then need two handshakes. It would also stay with a revoked host |
| **The replica names a host on a connection that stays open** | Chosen. It costs a second connection per member and replica. The replica's own 1.25 s timeout moves every member at once, and a member behind a firewall simply stays |

The first version sent `Unsubscribe` on the direct connection, and used that connection again as soon as the host
failed. The history checker rejected it within the first 60 schedules: a model from the old subscription could arrive
after the switch back. Now the connection is unusable until the replica answers `Unsubscribed`. The checker then found
that a repeated `Leadership` with a new host looked like a new term, so the route selector passes on only real changes.

A member requires the certificate serial that the replica announces, not only the host's name. Otherwise a stolen key
would work again as soon as its name was enrolled anew. The price is one reconnection after a renewal.

The replica's own machine takes no share while it has a host. It runs the serial step, the reference tasks and the
evaluation, and its link carries the log. With four hosts, a fifth share would have saved at most 0.04 s per round.

## A host is one worker

The alternative was to register each remote worker, with a relay that only multiplexes. The main process would then
send each broadcast, and add each partial sum, 56 times for eight hosts instead of 8. With a merging relay,
`JobLeader` did not have to learn about hosts at all.

The relay must repeat two of the main process's rules. A member's first update counts, also if two workers of one host
hold one. And a confirmed read covers only the reads that preceded its request. The deterministic simulator detects a
mutation of the read rule, and an incomplete sum.

A host has one recovery path: if its connection or any worker ends, it kills all workers and reconnects. It stores
nothing, so "restarted with old state" can only mean a process that was paused or cut off and still serves. The
simulator runs such a process beside its own successor.

At first a joining host started a new epoch, like a restarted worker, so a kill and a restart cost two rounds. Now it
receives the epoch's key and the open round. A helper keeps the workers that it started the epoch with.

Repeating a rule had its price. When half of the members began to upload to the helper, the leader took a member's
first update *on each route*, and the relay still remembered only the first of all. A member that changed both route
and worker in one round made the job fail. One of about 2,300 schedules found it; the suite's 80 did not.

## Results

Three sites 55 to 80 ms apart; replicas and hosts have 8 cores and 1 Gbit/s; members run on 20 machines of 4 cores.
They are virtual machines whose network tunnels use their own cores, and whose speeds differ by up to a factor of 2.
By then an upload was about 68 KB, and half of them went to the helper, so the link column above had fallen to a third.

| Members | Hosts | To target, s | Whole job, s | Rounds | Median collection, s |
|---|---|---|---|---|---|
| 1,000, aceec95 | 0 | 23.0, 22.8, 24.6 | 64.7, 51.3, 41.6 | 39, 30, 25 | 1.24-1.27 |
| 1,000, e2de0f2 | 0 | 11.6, 13.0, 12.5 | 28.8, 29.7, 29.8 | 38, 37, 38 | 0.37-0.38 |
| 1,000, e2de0f2 | 4 | 12.0, 11.3, 10.6 | 24.4, 20.7, 25.7 | 34, 31, 40 | 0.22-0.26 |
| 10,000, an earlier commit, one run | 0 | 35.8 | Cancelled at 90 | 27 | 2.62 |
| 10,000, 2764b08, five rounds | 1 | | | | 2.69, 2.60, 2.70 |
| 10,000, 2764b08 | 8 | 16.0, 15.5, 16.1 | 72.2, 61.8, 40.7 | 52, 42, 27 | 0.68, 0.67, 0.70 |

All three speed targets were missed.

- **1,000 members, 7 s and 15 s.** Four hosts save 0.12 s of a 0.7 s round. The first commit takes 3 s, and the
  target about 13 more rounds, each with 0.35 s outside collection. Instant collection would still give 7.5 s.
  A second attempt tripled the credit that members get in advance: collection took 0.218 s instead of 0.258 s, and the
  target 10.6 s instead of 10.7 s, in one run each. It was not kept, because that burst exceeds a short queue.
- **Collection 6 times shorter: it is 3.9 times.** The roofline left out the members. Each member machine computes 500
  updates, and was at 95-100% CPU for 0.4 to 0.6 s of each round, while the hosts received 550-800 Mbit/s.
  Between rounds, idle connections alone took 10-45% of those machines. With hosts, a member has twice as many.
- **10,000 members, 15 s and 35 s.** The first commit takes 5.2 to 6.0 s, and a round 1.25 s. The held-out AUC keeps
  rising, to 0.938-0.941, so the job runs 27 to 52 rounds; 35 s would allow 24. The first measurement was 17.4 s and
  1.46 s per round, with the held-out table already stored. The weight grid and decoding the job's record once came
  after it, and were not measured apart. `sum` is slower with hosts, 0.14-0.17 s against 0.11 s: the leader sends a
  570 KB plan to each host, and receives a 690 KB sum. Compressing the plan would save about 25 ms, and was not built.

## Faults on separate machines

1,000 members and four hosts per replica; a round took 0.62-0.65 s. Each fault happened once, at all three replicas
at the same time. The first two rows are from one job, and the others from a job of 125 versions at 11086b8, in
which the history checker found no violation. It did not recompute the sums there.

| Fault | Longest gap between commits, s |
|---|---|
| One host killed | 0.9 |
| One host paused | 3.1 |
| One host cut off from the replicas, in both directions; in one | 2.6; 2.7 |
| One host cut off from the members | 0.8; eight versions had 682 to 909 members |
| Every host paused for 9 s, then resumed | 4.1, because two hosts had doubled timeouts |
| Every host loses power | 2.8 |
