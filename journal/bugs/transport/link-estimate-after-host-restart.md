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

None reaches the limit of 11.2 s, so the controller is unchanged. A full queue on the link itself also has a constant delay.

**Test.** `tests/known_issues/test_link_estimate.py` adds a constant 0.3 s to 300 open connections, on virtual time. The estimate
stays below 0.7 of 15 MB/s for over 13 s, and a round that needs 1.2 s takes 42 s. The next two take 7.5 s each. Adding 0.05 s gave 4.9 s.
A link that had 1% of its capacity for 3 s gave 6.1 s.
