# What misbehaving members can cost a worker

**Problem.** Each limit of the transport had a test for its refusal, but no one had measured memory and
round time with 5% of a large consortium breaking them at once.

**Method.** `benchmarks/faults/member_guards.py`: 300 honest members, 50 misbehaving ones and three replicas with
two workers each, all on one 8-core machine. With the picows transport:

| For 30 s, 50 members | Peak of one worker, MiB | Median round, s | Longest round, s |
|---|---|---|---|
| Are absent | 138-140 | 0.12-0.16 | 0.22 |
| Stop reading | 148 | 0.17 | 0.98 |
| Send oversized messages | 230 | 0.21 | 0.31 |
| Send 4 MiB malformed messages | 253 | 0.23 | 0.34 |
| Flood | 222 | 0.22 | 0.39 |
| Send 4 MiB updates for a future version | 587 | 0.30 | 0.61 |
| Leave 4 MiB messages unfinished | 702 | 0.18 | 0.91 |

This is one run of `benchmarks/faults/member_guards.py` with 300 honest members and two workers, all on 8 cores of
a busy virtual machine. Memory is resident set size, without the kernel's socket buffers. It is proportional to
the number of such members, so [revoke](../../docs/operators/deployment.md) them.

**The worst case was not a flood.** Oversized, malformed and flooding messages close their connection and
free their memory. A message that is within the limit and never finished does not: each connection can
hold 4 MiB, and a member could open eight connections to each worker.

| Option | Peak of one worker, from 144 MiB | Why, or why not |
|---|---|---|
| 8 connections per member and worker | 1,777 MiB | The first setting |
| 2 connections | 698 MiB | Chosen. One serves the member and one `member --check`; a third closes the oldest |
| Limit messages to the job's update size, about 48 KB | Not built | A member repeats its unanswered update from an earlier job. If that model was larger, it would be disconnected for ever |
| One budget for all unfinished messages | Not built | With a large model honest updates are unfinished messages too, and would be evicted |

The bound is still proportional to the misbehaving members times the workers. They are authenticated, so
the remedy beyond it is `fedauc revoke`.

**A wrong measurement.** With a 10 s window the first run showed 192 MiB for this case, and looked like a
pass. The one client process had not delivered its 3.2 GB by then. The window is now 30 s.

**PyTorch's thread pool**, found by the first test of a PyTorch module on real processes: on a busy 32-core
machine each new leader stalled past the election timeout, and the cluster went through 39 terms in 40 s
without finishing the job. With `torch.set_num_threads(1)` the test takes 13 s.
