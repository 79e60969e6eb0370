# `verify` accepted the backup of an empty replacement

**Found by** an independent model tester, on a replacement that was cut off before it had copied anything.

**Cause.** `verify` ignored the log's own record of its loss.

**Fix.** It reports that record. A follower that is merely cut off stores nothing that shows it, so the manual asks for
a ready replica, and for a comparison of the version.

**Test.** `test_backup_of_a_replica_that_has_not_caught_up_is_refused`. **Cost.** None.
