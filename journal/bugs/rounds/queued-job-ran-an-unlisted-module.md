# A replica ran a module that its `allowed_modules` lacked

- **Found by:** an independent model tester.
- **Symptom:** a leader that listed a module queued a job with it. The next leader did not list it, but imported it and called its
  factory before it failed the job.
- **Cause:** the submission and the engine each had a check. `add_module_signature` and `transfer_weights` reach a module through
  neither when a job leaves the queue, and the report's margin and the check of optional columns can too.
- **Fix:** the list belongs to the process. A replica and each worker run inside `restrict_modules`, and the one function that loads a
  module checks it. The engine's own list is gone. A submission calls the same check, so it is still refused at once.
- **Rejected:** a third check in `read_snapshot_inputs`, which leaves the next path open.
- **Cost:** none.
- **Tests:** `test_new_leader_runs_only_a_listed_module`, now also with a queued job, and
  `test_worker_process_is_restricted_to_its_replicas_modules`. The first set the list through a worker's engine, and now does so through
  `restrict_modules`, with the same assertions.
