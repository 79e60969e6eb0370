# A test read a worker's failure before it had happened

- **Found by** a run of the whole suite, after two runs that had passed.
- **Symptom.** `test_job_finishes_during_the_fault[worker_crash_loop]` expected `Too many open files`, and the status still named the test's own SIGKILL. The next two tests timed out.
- **Cause.** The test kills a worker, whose replacement then fails to start. It read the status once, when the job had ended, which can be before that failure. The failed assertion also skipped the
  restoration of the descriptor limit, so the module's shared cluster never recovered.
- **Fix.** The test waits for the reason within its unchanged timeout, and requires at every reading that the replica does not serve. The limit is restored in any case. The product is unchanged.
- **Not checked.** The race was not forced, and nobody else has read the change.
