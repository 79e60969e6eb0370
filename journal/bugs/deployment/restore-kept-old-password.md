# A restore brought back an old dashboard password

**Found by** an independent model tester. Replica 0 accepted the password of the backup's day, and refused the current one.

**Cause.** The manual's command replaced the backup's certificate and revocations, but not `dashboard-password`.

**Fix.** It installs that file too.

**Test.** `tests/deployment/test_manual_procedures.py` runs the command on a backup with another password.

**Cost.** None.
