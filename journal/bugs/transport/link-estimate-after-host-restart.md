# A restarted worker host underestimates its link

**Found by** an independent model tester. 0.3.0 was not run.

**Symptom.** 1,000 members shared one proxy process on a busy machine. After four restarts of a worker host, the longest
rounds took 6 to 16 s, against 1.3 s before. Without the proxy, six restarts gave at most 2.2 s.

**Cause.** The members' handshakes take the first seconds. In two of the four restarts, the host's inbound capacity then fell
to 0.37 and 0.09 MB/s, on a path that carried 15 MB/s, and stayed near or below 1 MB/s for 8 to 10 s. The likely reason is that
`LinkRate._reduce_rate` takes the delay of other traffic in the proxy for its own queue, and its delivery rate for the capacity.

| Failed attempt | The test's rounds, in seconds |
|---|---|
| Restart the initial growth once a delay counts as other traffic's | 37, 2.8, 3.0 |
| That, with the drain limited by the congestion's duration instead of the waiting time | 37, 2.8, 3.0 |
| [No reduction until many members are active](false-credit-reports.md) | 17, 6.1, 2.9 |

None reaches the limit of 11.2 s. A full queue on the link itself also has a constant delay.

**Test.** `tests/transport/test_latency_changes.py` adds a constant 0.3 s to 300 open connections, on virtual time. The estimate
stayed below 0.7 of 15 MB/s for over 13 s, and a round that needs 1.2 s took 42 s. The next two took 7.5 s each. Adding 0.05 s gave 4.9 s.
A link that had 1% of its capacity for 3 s gave 6.1 s.

**Fix.** A queue of the link's own bytes delivers some while a sample waits in it. So a sample whose delay is shorter than the time since the
previous delivery met only other traffic, and its delay is tolerated at once. Any lower delay undoes that. The window of undelivered bytes and the
estimate of the jitter now include the tolerated delay.

First round in seconds, for two seeds:

| Added delay | Before | Only the first sample after an idle time | The fix |
|---|---|---|---|
| 0.3 s inbound | 41.8, 11.5 | 3.5, 3.5 | 3.5, 3.5 |
| 1 s inbound | 28.0, 23.2 | 8.5, 8.5 | 8.5, 8.5 |
| 0.3 s and 0.04 s of jitter | 43.8, 58.6 | 9.2, 5.4 | 3.4, 3.2 |
| 0.3 s and 0.1 s of jitter | 58.8, 72.1 | 28.5, 28.4 | 8.1, 10.6 |
| 0.3 s and 0.04 s of jitter, both ways | 318, 185 | 49.1, 14.7 | 7.4, 4.9 |
| 0.3 s inbound, after two rounds | 6.0, 4.1 | 6.0, 4.1 | 4.6, 3.9 |

**Cost.** In `benchmarks.speed.link_utilization`, 13 of 21 rows are unchanged, and seven medians rise by at most 0.05 s. Beside six other downloads, the first round falls from 6.6 to 2.8 s,
but the later ones rise from 2.85 to 3.30 s. The fix was not run behind a real proxy.
