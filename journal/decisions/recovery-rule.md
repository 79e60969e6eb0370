# The recovery rule and crash vectors

**Problem.** Raft assumes that a disk never loses synced data. In a prototype test (not repeated
here), etcd lost 100 confirmed writes in 8 of 8 runs after one disk was rolled back. A replica cannot
see a rollback on its own disk, so every start must be treated as one.

## Restart of all replicas

| Option | Result |
|---|---|
| A separate protocol: collect a majority plus one, copy the highest log, then hold an election | Not built. It needs a second log transfer, and an argument for a crash in the middle of the copy |
| Let recovering replicas vote, and demand one vote more | Chosen. One function, `is_quorum`, serves elections, recovery and check-quorum; ordinary appends copy the log |

Without the one suspect vote the winner still has a Raft majority, so Raft's proof applies. The rule
costs availability: with three replicas, one down and one restarted, commits wait. Removing it breaks
159 of 1,000 schedules.

A fresh cluster gets no shortcut, since a disk can be rolled back to its bootstrapped state. A
starting replica instead begins its pre-vote at once. The test that starts five replicas, commits,
restarts them all and commits again took 0.13 s.

## Holes found by reasoning, before the simulator existed

1. *A rolled-back leader could win its old term again,* because its voters would repeat their votes.
   A vote is now never repeated, and a replica never votes in the term that it found on disk. This
   also removed `voted_for` from the disk.
2. *A stored counter is not monotonic.* A rolled-back disk reuses it. An incarnation is now (count,
   random number), and a replica that hears of a higher one for itself restarts above it.
3. *A recovering voter's incarnation might be known to the candidate alone.* After a loss, its next
   incarnation could then be lower, and the forgotten vote would look current. Pre-vote responses are
   now sent only once the candidate's whole crash vector is durable, and an election that needs
   recovering voters counts only those of the pre-vote. It costs no extra round trip. We have no
   schedule that fails without this rule: it needs at least three disk losses within one election.
4. *Treating a torn tail as a known loss* would block the cluster after a power loss on all replicas,
   since each would then use up the budget. A torn tail is only a suspected loss.

Removing only the discarding of superseded votes breaks 8 of 100,000 random schedules, and the
scripted forgotten-vote schedule.

## Failover time

Seconds from a leader crash to the next commit, in virtual time, 500 seeds, timeout 0.4 s, as
median / p99 / maximum. *Yielding*: a replica that grants a pre-vote postpones its own campaign once,
and of two simultaneous pre-candidates the lower-ranked one gives up.

| Replicas, round trip | Random timeouts only | With yielding |
|---|---|---|
| 3, 1 ms | 0.47 / 0.60 / 1.07 | 0.47 / 0.59 / 0.61 |
| 3, 80 ms | 0.78 / 2.81 / 3.89 | 0.75 / 0.89 / 0.90 |
| 5, 1 ms | 0.44 / 0.57 / 0.95 | 0.44 / 0.55 / 0.59 |
| 5, 80 ms | 0.72 / 1.89 / 1.96 | 0.72 / 0.83 / 0.89 |

## A wrong guess: "appends count as heartbeats, so load cannot cause an election"

An append counts only once it has arrived in full. On an emulated 40 Mbit/s link with 80 ms round
trips, six 4 MB entries caused an election and had not committed after 15 s. With 64 KiB fragments
that each count as a heartbeat, they committed in 5.3 s (the link needs 4.8 s) with no election.
The median local commit was 4.4, 6.0 and 5.2 ms before, and 4.3, 6.4 and 7.2 ms after, on a loaded
machine and not in alternating runs, so a cost of up to 1 ms cannot be excluded. The simulator could not find this, because
it has no bandwidth.

## A replica that has just restarted is a poor leader

With real processes at 30-80 ms round trips, 1 of 40 leader failures had a commit gap of 2.63 s (the
others 0.82-1.77 s). The winner had restarted 5.5 s earlier, and members had not reconnected to it.
A replica that rejoins a running cluster now waits one timeout longer for 10 s. The scripted test
shows that its peer then wins; the gap was not measured again with real processes for this entry.
