# An abandoned reader could deadlock its process

- **Found by** the test suite, which hung once in two runs, in `test_generated_file_is_read_exactly_or_refused`.
- **Symptom.** The main thread waited for ever in `Thread.start`, and the new thread in `ThreadPoolExecutor.shutdown` of an earlier file's `prefetch_items`.
- **Cause.** An error had left that generator suspended, in a reference cycle. The garbage collector closed it while a new thread held the lock with which `threading` registers threads. The generator's
  `with` block then joined its thread, which needs the same lock. The faster CSV load added that generator, but three older ones held an executor in the same way. So a member could hang after an invalid file.
- **Fix.** All four use `open_generator_executor`. If the generator is closed early, it cancels the queued tasks and joins nothing.
- **Cost.** A task that is already running ends after the generator has been closed.
- **Test.** `test_closing_a_generator_joins_no_thread` in `tests/data/test_threads.py`. It checks the join, and does not reproduce the collector's timing. No independent tester has seen the fix.
