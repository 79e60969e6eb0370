# Open: forged delays lengthen a job's first collection

**Found by.** A model developer; [slow-links.md](../../decisions/slow-links.md) has the measurements and a design that was not built.

**Symptom.** In the test, 15 such members beside 300 raise it from 0.9 to 3.9 s.

**Cause.** Before honest traffic has measured the link, its rate grows only while the reported delays are low.

**Failed attempt.** The rate kept its initial growth, without reductions, until many members were active. The two attacks then gave
3.7 and 2.9 s instead of 3.9 and 3.5 s, and `test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control` failed.

**Tests.** An expected failure in tests/known_issues/test_member_traffic.py.
