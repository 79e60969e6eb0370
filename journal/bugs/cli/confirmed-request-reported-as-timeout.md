# A confirmed submission or cancellation is reported as a timeout

**Found by** an independent model tester.

**Symptom.** The operator's link failed just after the leader had confirmed `job submit --no-wait` or `job cancel`. The command
exited with 1 and "no leader answered within 30 s", without the job's ID and without "the request's outcome is unknown". That is the
error of a request that was never sent, but the job was running, or cancelled. A cut before the confirmation gave the right error.

**Cause.** After the change, both commands read the job's status, newest version and report for their output. `cli/job.py`
names the job only if the wait for its progress fails, and passes on the timeout of any other read.

**Fix.** The error of those reads says that the request was confirmed, and names the job. No cost.

**Test.** `tests/cli/test_main.py`.
