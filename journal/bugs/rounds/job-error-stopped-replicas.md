# One queued trial made every leader exit, or kept every replica from starting

- **Found by:** two independent model testers, in three ways.
- **Symptom:** a queued job whose start record exceeded 14 MiB made each leader exit in turn. A queued job with
  `warm_start_version = "latest"`, which the shipped client resolves, committed a `Job` that no decoder accepted: `job list` failed, and
  no replica started from its checkpoint. After one damaged sector, an equal submission failed for the leader's whole term.
- **Cause:** the boundary between a job's error and a replica's was drawn by hand in two places, and the proposal of a queued start was
  outside both. The leader applied its own object and the followers its bytes, so nothing checked that the two agree. A failed
  preparation stayed cached.
- **Fix:** `ModelRuntime._fail_job_on_error` is the one boundary, around a queued start, the rounds, and the workers' and roles'
  results. It replaces both earlier handlers. `Coordinator.propose_record` refuses a record that does not fit or decode, and applies the
  decoded one. A failure's reason is cut to 16,384 characters, so the record that ends a job always fits. A submission with `"latest"` is
  refused, and a stored one fails its job. A checkpoint that cannot be decoded costs a replay. A preparation's error is raised once.
- **Wrong guess:** dropping a failed preparation at its lookup loops for ever, because the submission looks it up again after each wait.
- **Cost:** the leader decodes each of its records once, as each follower does.
- **Tests:** `tests/rounds/replica/test_job_errors.py`, `test_checkpoint_that_cannot_be_decoded_is_ignored`, and
  `tests/coordinator/api/test_arbitrary_requests.py`, which sends any request that the protocol's types allow and then restarts the
  replica. With 87 further seeds it found no other way to stop one.
