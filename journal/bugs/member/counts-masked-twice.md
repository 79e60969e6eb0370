# An evaluation's counts were masked twice after a failover

**Found by** `test_result_survives_a_failover_and_later_training`. The commit was landed although that test failed, because its exit code was lost in a pipe.

**Cause.** Masking works in place, and a member keeps its counts for the next leader. That leader refused the second update as malformed.

**Fix.** The member masks a copy.

**Test.** That one. The deterministic workload now also reuses its update, and fails without the fix.
