# A pause of all replicas, or an outage under a short deadline, failed a job

- **Found by** two independent model testers. One saw the archive's case on real processes. The other traced seed 71 of the simulator's `evaluations`, and then paused real replicas.
- **Symptom.** With `round_deadline_seconds = 20`, a job failed as soon as its three replicas resumed from a pause of 25 s. Killed and restarted replicas finished it. It also
  failed after an archive outage of 30 s that began in a counting round. An evaluation's deadline is 15 minutes, so a pause of that length would fail one with default settings.
- **Cause.** Only an election, or a request that waited for 60 s, [counted as an outage](outage-failed-the-job.md). If all replicas pause, the leader keeps its term and no request need be open.
- **Fix.** The time by which the leader's timer is late counts as a wait. A wait of half the job's deadline is an outage too. Both scripts now end with a finished job, and seed 71 passes.
- **Rejected.** The log's own running time would also show a pause, but its tick can follow the deadline's timer. Sparing a job while an announcement is pending would fail it just after that commit.
- **What remains.** An outage that begins in the last minute, or the second half of a short deadline, can still fail the job unless its version is proposed. So can a pause that begins within the leader's `advance_state`.
- **Cost.** If reads keep taking half of the deadline, a job without a quorum does not fail.
- **Tests.** Three in `tests/rounds/replica/test_deadlines.py`. The harness's `run_until_idle(seconds)` now tells the coordinator that its timers ran meanwhile, so no existing assertion changed.
