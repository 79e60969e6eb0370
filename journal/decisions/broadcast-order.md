# The order and the memory of a broadcast

**Problem.** A job's first round waits for the largest member to read its files, which it starts on the announcement. That has 163 KB per member, and the order was random. So was that of the counted columns.

**Change.** A member with over eight times the mean ceiling of a class precedes the others. Ordering by past answer times would need no ceilings, but a job's announcement has no past.

Seconds until the two largest members have the message, on a virtual link of 1 Gbit/s; the median and the worst of five seeds:

| Broadcast | Random order | Largest first | The last member, in both |
|---|---|---|---|
| 163 KB to 300 members, on an idle link | 0.44; 0.75 | 0.36; 0.38 | 1.3 |
| The same to 1,000 | 1.49; 2.18 | 0.33; 0.44 | 2.2 |
| 600 KB to 1,000, during a job | 3.87; 4.73 | 0.12; 0.32 | 4.8 |

The gain for a whole job was not measured alone.

**Memory.** A worker encoded a model once per member, and each copy waited for the link: 3.9 GB for 3,000 members and columns of 1.3 MB, by calculation. They now share one.
A receipt would make each message different, so it precedes a model of over 32 KB in a message of its own. Three members of 0.5.0 and a new one finished a job in which every reply was split.

## What stands in the way

In the deterministic simulator, 3,000 members and five replicas take 5.2 s per network round and 27.4 s per counting round, where the links need 4.4 and 26.4 s. Only fewer bytes can shorten them.
The leader's link alone carries every broadcast, while the followers' are idle. Members accept a model only from the leader.
An idle link needs 0.4 s to reach its rate, overshoots, and then delays a tenth of the members by 0.7 s.

**The round's vectors reach the helper slowly.** On separate machines, 1 MB took 0.1 to 0.4 s and 6 MB about 1 s, so the first update was checked 0.3 to 0.6 s after a network round opened.
The likely cause is that the members' queue reduces the peers' rate to the low peak of their short transfers. The last uploads hid that wait, but with fewer bytes they may not.
`experiments/upload_pacing/peers-keep-their-rate.patch`, for 07229dbe, ignores such a queue. In the deterministic simulator, an entry then arrives after 0.09 instead of 0.12 s with 300 members,
and 0.11 instead of 0.15 s with 1,000. The vectors and the rounds take as long as before, so it was not adopted. It has not run on separate machines.
