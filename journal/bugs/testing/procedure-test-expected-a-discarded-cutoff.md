# The test of the manual's procedures expected a discarded cutoff

**Found by** an independent model tester. `test_each_procedure_twice_keeps_the_versions_and_the_revocations` timed out in 4 of 6 runs.

**Cause.** The test replaces replica 0 after the backup, and expected that replacement's cutoff after the restore. The restore keeps it only
if the operator's client has stored it meanwhile. The restore's own cutoff covers the same times, so no certificate was valid in error.

**Fix.** The test requires equal lists with every replaced serial and each ID's newest cutoff. It allows only earlier cutoffs beside them.
