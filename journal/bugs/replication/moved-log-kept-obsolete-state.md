# A running replica kept a discarded history's state after its log was moved away

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After `recover`, `status` advised moving the diverged log away. The running replica copied the new history and was
ready. As leader it exported a discarded promotion, or committed version 8 after version 5, after which no replica could start.

**Cause.** A log whose files vanish is opened again in the same process. The replicated state in memory stayed, on the
assumption that the same entries return.

**Fix.** The consensus core remembers the index and term of the newest entry that it reported as committed. A reopened log is
unreadable until it has committed that entry again. If it commits another history, the process stops with an error, and its
restart rebuilds the state. The advice now says to stop the replica first.

**Test.** `test_reopened_log_serves_only_the_history_that_its_process_reported`. The tester's script passes in its four modes. It was
adapted to restart the replica after its exit, as the systemd unit does, and to the new wording.

**Cost.** After files vanish, that replica's dashboard shows no old version until it has caught up. Two header lookups per commit; not measured.
