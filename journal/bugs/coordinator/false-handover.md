# Busy or offline members deposed a healthy leader

**Found by.** An independent model tester.

**Symptom.** Pausing all members, or updates that took 4 s to compute, caused an election with the reason `most members
cannot reach it`.

**Cause.** A follower's idle connections pause their pings, so they count as stalled up to 4.5 s later than the
leader's. A difference of 2 s sufficed for a handover.

**Fix.** A member counts as cut off only if a peer has received bytes from it after it fell silent at this replica.
Waiting out the pause was rejected, because every real handover would take 3 s longer.

**Tests.** `test_members_that_fall_silent_everywhere_cause_no_handover` in tests/coordinator/monitoring/test_health.py. It uses the
new report, so it was checked by counting every heard member as recent, which fails its assertion.
The tester's script passes.

**Cost.** A health report has two bit sets instead of one. Between jobs, a real handover can wait up to 4.5 s for the
members' next pings.
