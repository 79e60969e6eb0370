# A timed-out request commits after a later change

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** A promotion timed out. Another operator cancelled the job, and then read the old promoted version. The
promotion took effect after that read. A timed-out cancellation likewise followed a confirmed promotion. Syncs took 0.5 s,
and the delayed request arrived during the sync of the later change.

**Cause.** `_check_read_index` sees only applied entries. `_change_lock` covers neither `CancelJob`, `JobAborted` and
`CertificatesRevoked`, nor the last version of a job.

**Fix.** A change waits until `Coordinator.has_pending_change` is false, and then checks its `read_index` and proposes in one step
of the event loop. That covers every record that sets `change_index`, and an abort that is not proposed yet. It replaces the lock.
A revocation is proposed at once, but confirmed only after the pending changes.

**Cost.** A request waits for the commit of each change that precedes it.

**Test.** `tests/coordinator/api/test_operator_api.py`.
