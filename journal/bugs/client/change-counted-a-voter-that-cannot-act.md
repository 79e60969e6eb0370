# `reconfigure` misjudged which voters can enter the next generation

**Found by.** Two independent model testers.

**Symptoms.**

- With one of three disks blocked, the command started a generation that could not elect a leader.
- A replica that restarted with its new key blocked every change, because its peers sent it no entries.
- A replica whose read of the archive blocked made the command wait without a timeout.

**Cause.** A voter counted if it answered, and by a commit index that rises in memory. Nothing tested what entering a
generation needs: a sync, a path to the peers, and the log on the disk.

**Fix.** Each voter syncs a file on request, before the copying and before the proposal. One that fails counts as absent.
A voter's copy is its durable index, and counts only while it has a leader. The exception is a voter whose new key the
peers still refuse: it copies the rest after the record. Every direct call to a replica has the command's timeout, and so
has the first read of the archive by `--force`, which blocked in the same way.

**Rejected.** Comparing only the durable index, which misses a blocked disk in an idle cluster. Turning the replica with
the new key into a learner: a wrong guess during an election would take a vote away for good.

**Cost.** Four syncs per replica and command. After a key change with a restart, commits pause until that replica has
copied what it missed.

**Tests.** `test_change_is_refused_if_a_required_voter_cannot_act`, `test_key_change_finishes_after_the_replica_has_missed_an_entry`
and `test_unanswered_archive_check_ends_at_the_timeout` in tests/coordinator/procedures/test_change_checks.py.
