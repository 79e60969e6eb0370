# The documented backup kept its first day

**Found by** an independent model tester. From the second day on, the manual's commands verified and restored the
first day's copy.

**Cause.** `cp -a SOURCE DESTINATION` copies into a destination that exists.

**Fix.** The commands create a new directory each time. `verify` and `recover` refuse a directory that contains
another replica directory, so existing backup scripts fail visibly, and the message names the newer copy.

**Test.** `tests/cli/test_backup.py` runs the manual's own commands twice.

**Cost.** Old backups must be deleted by the operator.
