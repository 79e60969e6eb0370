# `verify` accepted an emptied log after `recover`

**Found by** an independent model tester, twice.

**Cause.** A pending `recover` suppressed the report of lost data, whether or not the loss had been confirmed.

**Fix.** The loss is still reported if the log is empty, or older than one that the replica knows of.

**Test.** `test_verify_reports_a_lost_log_after_recover`.

**Cost.** None known.
