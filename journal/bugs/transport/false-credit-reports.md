# Forged delays lengthen a job's first collection

**Found by.** A model developer; [slow-links.md](../../decisions/slow-links.md) has the measurements and a design that was not built.

**Symptom.** In the test, 15 such members beside 300 raise it from 0.9 to 3.9 s.

**Cause.** Before honest traffic has measured the link, its rate grows only while the reported delays are low.

**Failed attempt.** The rate kept its initial growth, without reductions, until many members were active. The two attacks then gave
3.7 and 2.9 s instead of 3.9 and 3.5 s, and `test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control` failed.

**Fix.** When many members first became active, the rate forgot that it had been congested, but kept the forged congestion's delivery rate, and
so measured that again at once. It now drops that phase too, and starts from the outbound rate. If a congestion preceded, no delay counts for one window,
in which the first honest samples arrive.

First collection in seconds at 1 Gbit/s, with 5% hostile members, over two attacks and eight seeds:

| Members | Without an attack | Before | After |
|---|---|---|---|
| 300 | 0.8-0.9 | 2.8-3.9 | 0.8-0.9 |
| 1,000 | 1.3-1.4 | 3.8-5.8 | 1.5-2.0, and once 3.6 |

Dropping the phase alone fixed the 300 members, but left 4.3 s for 1,000 in the first seed. Ignoring delays for one round trip left 4.5 s there.
At 10 Mbit/s, the attacks took 4.1-6.5 s before and 4.1-5.9 s after, against 3.9-4.7 s.

**Cost.** None was measured without an attack: the times and losses of 24 runs are unchanged.

**Tests.** `test_false_credit_reports_do_not_double_the_first_collection`, now in `tests/transport/test_flow_control.py`.
