# Flow control took its own full queue for other traffic

**Found by** runs on separate machines with 1,000 members, and with 3,000 members and five replicas.

**Symptom.** With 3,000 members, the three counting rounds took 27, 63 and 121 s, the second with a deliberate crash of the leader. Heartbeats were lost, thousands of connections were replaced, and four epochs ended without a fault.
The members' machines sent 340 to 430 MB/s while the two links delivered 250. With 1,000 members, the leader sent up to 225 MB/s into its link of 125 MB/s while it broadcast the counted columns.
So the 0.35 to 0.85 MB per member that no message explained were retransmissions.

**Causes.** Each needs a transfer of several seconds, and the tests' rounds took about one.

| Cause | Fix |
|---|---|
| A delay counts as other traffic's if nothing was delivered meanwhile. Slices that share a link end together, so a full link has such gaps of 20 to 50 ms. Once the whole queue is tolerated, no delay is high again | The gap must exceed the delay by 0.1 s |
| Undelivered bytes expired after 1 s, so the window let a third more than the link's rate through for ever | They last 10 s while members meet a short queue. A full window then also ends the tolerance and the jitter |
| A stalled worker reads at once what has arrived. That gave peak rates of 500 to 1,000 MB/s, and the window and the capacity followed | No estimate exceeds the admitted rate |
| The capacity grew while a calibration held the rate at a quarter, and overflowed the link when that ended | It does not grow then |

**Each change.** 1,000 members upload 2.2 MB each over a virtual link of 1 Gbit/s, whose streams retransmit after 60 ms. Cells are the most megabytes that were granted and undelivered, in six seeds.
A healthy link has 15. The first row has three seeds.

| | Workers stall for up to 0.3 s | The queue is tolerated for 2 s | The capacity falls to a quarter for 2 s |
|---|---|---|---|
| Before | 329 | Not run | 377 |
| The gap and the calibration | 460 | 418 | 68 |
| Those, and only the end of the tolerance | 390 | 89 | 50 |
| Those, and only the longer lifetime | 268 | 205 | 59 |
| Those, and only the bounded estimates | 312 | 472 | 48 |
| **All** | 45 | 50 | 41 |

A broadcast of 1.3 MB to 1,500 members at 500 Mbit/s needs 31.2 s. It took a median of 36.6 s and at most 47.2 s, with the calibration's fix 33.4 and 35.4 s, and on other seeds with the gap's too 31.6 and 32.8 s.
With Linux's TCP behind an `htb` queue on loopback, such a broadcast lost 228 and 112 packets before, and none with those two.
With a server that also stalls for up to 0.2 s, 400 uploads of 2.2 MB lost 496 and 265 packets before the fix, and 47 and 36 after it. The broadcast lost 374 and 4,452, and then 49 and 6.
That loopback has no delay, and the times were equal within 7%.

**Wrong guesses and failed options.**

- A proposal followed by the same increments in a reply. A trace of every message of a job has no duplicate.
- Idle links in the collections. The counters show 125 MB/s on both links until the last few members. The counting rounds of 13.5 s had a helper whose machine lost 65% of its CPU time to other tenants.
  The two routes' bytes differ by at most 2.5%, also in the first round.
- Keeping a direction's estimate while only the other is active helped on one link and hurt on another. Starting a job at a third of the last job's rate gained 0.15 s.
- Ending the tolerance at any delay broke the tests with a busy proxy and with forged delays. So it applies only to delays under 0.15 s, while many members are active.

**Cost.** A job's first round on a virtual link, one seed each: 1.49 s instead of 1.41 s; with 80 ms of jitter 4.9 s instead of 3.0 s; with forged jitter 2.7 s instead of 1.6 s. Later rounds' medians are within 0.05 s, or faster.
The fix was found in simulation, whose TCP is a model. The check on real machines is that members send no more than replicas receive.

**Test.** `tests/transport/test_long_transfers.py`. Before the fix, 9 of its 12 cases failed, and lost up to three times their packets.
