# A member that never acknowledged grew a worker's memory

**Found by.** A model reviewer, by reading the code.

**Symptom.** Each sampled slice left about 100 bytes until the member disconnected: 3,000 entries after 3,000 slices in
the test.

**Cause.** Samples were removed only by acknowledgements.

**Fix.** Beyond 1,024 pending samples, a new one is merged into the last, which keeps the byte count.

**Tests.** `test_peer_that_never_acknowledges_leaves_a_bounded_number_of_samples` in
tests/transport/test_flow_control.py fails without the fix.

**Cost.** None within 2 s of unacknowledged link time.
