# `status` named a replica of another history after it had stopped

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. The message "replicas [N] have a history without ..." stayed after that machine
was stopped, and hid other advice.

**Cause.** Only that peer's next vote request or start removed it from the list.

**Fix.** The message names reachable peers only.

**Test.** `test_status_names_the_other_history_after_all_replicas_restart`.
