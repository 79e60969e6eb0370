# Added latency throttled an idle link

**Found by.** An independent model tester.

**Symptom.** After 50 ms were added to open connections, rounds grew from 0.25 s to 59 s within six minutes.

**Cause.** A connection's base delay rose by only 0.1 ms a second, so the longer route counted as a queue. That limited
the rate to the recent peak, which decayed with the rate.

**Fix.** A delay that all of a connection's reports keep for 2 s, while the capacity falls by a third, is subtracted as
the route's. Any lower delay undoes that.

**Failed attempts.** Accepting the lowest delay of 2 s whenever transfers had paused. A member late in every broadcast
always meets a queue, so real queues were accepted too, and a round of large models took 2.52 s against the test's limit
of 2.09 s.

**Tests.** tests/transport/test_latency_changes.py: 10 of its 18 cases fail without the fix.
The tester's script passes.

**Cost.** None in `benchmarks.speed.link_utilization`, whose 21 rows are unchanged. After a step, the rate still dips by
a third before it recovers.
