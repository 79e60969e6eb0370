# A member that misses every second round keeps the network stage from ending

- **Found by:** an independent model tester of the [shorter network stage](../../decisions/round-count.md), who read the schedule and then ran `alternating_absence`.
- **Symptom:** in a large job, one member with 3% of the fraud rows missed every second round. On real processes, version 51 was still a network round when the run was stopped.
  In process, so was version 70, and the stage had 23 rounds before it was shortened. Only its limit of 200 rounds would have ended it.
- **Cause:** each fall of the cost ratio to 1 restored refinement's warm-up. The warm-up never ran out, so no plateau was measured.
- **Fix:** a job restores it at most twice. An honest member can cause the first time, so a hostile set that is lowered later still gets the second.
- **Cost:** none in a job whose ratio falls at most twice.
- **Test:** `test_no_periodic_absence_keeps_the_stage_from_ending_on_a_plateau` runs every pattern of absence with a period of up to six rounds.
