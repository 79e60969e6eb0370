# The main process with 10,000 members

## Problem

Worker hosts cannot share the leader's event loop. At aceec95 it scanned all members after each batch of about eight
updates, so its work grew with the square of the member count. With 10,000 members on one machine, it used 1.41 s of
CPU time per round (`python -m benchmarks.speed.main_process_cost`).

## Changes

Sample counts are from py-spy at 200 Hz over five rounds of 10,000 members on one oversubscribed machine, in one run
each. Such a round lasts 4 to 5 s, which inflates every periodic cost.

| Change | Its own effect |
|---|---|
| Arrivals are columns, and workers' messages are delivered every 8 ms | 1.29 s per round. Far less gain than expected, because the two costs below were hidden behind it |
| The quorum is checked until it is met, not after every batch | `advance_round`: 173 samples, then 21 |
| The health report caches its bit sets | `_monitor_health`: 506 samples, then 98. Together with the previous row, 1.02 s per round |
| Workers send bit sets instead of names, and the cache is removed | Under load some connection always stalls, so the cache missed, and health was again a quarter of the samples. Afterwards it was not among the 70 largest items |
| A job's record is decoded once, not for each worker | It had taken 0.17 s at the start of a job with 7 workers and 8 hosts |

The wrong guess was that arrivals dominate. The largest item was the health check, which built a 10,000-bit integer
by adding powers of two, four times a second, also between jobs.

## Result

On separate machines with eight hosts, the event loop uses 0.50 and 0.54 s of CPU time in a round of 1.25 s. aceec95 has
no figure there, because it collapses.

The cost is now proportional to a round's duration, and that can be worse. With 3,000 members on one overloaded
machine, rounds collected for 3.0-3.3 s and cost 0.64-0.69 s. Alternating runs of aceec95 collected for 0.8-1.8 s and
cost 0.37-0.46 s. A batch then holds only about eight members, and the helper's uploads add messages that are not
batched with the workers'. Why collection was slower in those runs was not isolated, and the comparison was not
repeated on a quiet machine. An interval that grows with the round's age might remove the excess.

## The log record stays as it is

It was expected to be the next bottleneck. A commit takes 0.12 s with 10,000 members and 0.085 s with 1,000, so a
record without any per-member field would save under 3% of a round. That does not justify another format.
