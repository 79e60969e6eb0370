# A clock jump failed the running job

**Found by.** A model developer, in the fault campaigns.

**Symptom.** A jump of `round_deadline_seconds` failed a healthy job, although the fault model allows wrong clocks. A
jump backwards postponed the deadline.

**Cause.** The deadline compared the leader's wall clock with the last version's timestamp, so that a failover would not
restart it.

**Fix.** Every replica notes on its monotonic clock when it applies a job's start or a version, so a failover still
keeps the deadline.

**What remains.** A leader that has restarted since the last version has only the wall clock, and cannot tell a jump
from an outage. A real outage of that length still fails the job, as the manual says; so the tester's probe, which cuts
the replicas off for longer than the deadline, still reports a failed job.

**Tests.** `test_clock_jump_does_not_move_the_round_deadline` in tests/rounds/policy/test_member_outcomes.py fails without the
fix.

**Cost.** A follower that applies a version late starts its deadline that much later.
