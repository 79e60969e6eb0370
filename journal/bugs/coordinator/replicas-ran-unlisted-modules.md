# Replicas ran a module that they did not list

- **Found by** an independent model tester: if only the leader listed a module, the followers' workers ran it, and a new leader trained it.
- **Cause:** only the submission checked `allowed_modules`.
- **Fix:** `TrainingEngine` checks the list whenever it creates a model. A follower needs no model; a new leader fails the job with that reason.
- **Test:** `test_new_leader_runs_only_a_listed_module`.
- **Cost:** such a job does not survive a failover.
