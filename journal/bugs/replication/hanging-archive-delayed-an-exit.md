# A hanging archive delayed a follower's exit

- **Found by:** an independent model tester of the [followers' probes](follower-without-archive-was-ready.md).
- **Symptom:** while the store hung, SIGTERM ended a follower after 57 s. In 0.5.0 that took 0.1 s, because only a leader sent requests.
- **Cause:** the interpreter joins the threads of a `ThreadPoolExecutor` at its exit.
- **Fix:** each request runs in a daemon thread, and a semaphore limits their count. An abandoned write is as harmless as one at a crash.
- **Test:** `test_open_archive_request_cannot_delay_the_exit_of_the_process`.
