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
