# A restored roster applied a replica's change again

**Found by.** An independent model tester; it was a known issue.

**Symptom.** A backup from between `enroll --role replica` and `reconfigure` listed that change as pending, although the
replica had been replaced again. A restored removal would remove the replica's successor.

**Cause.** A change was pending whenever the current generation lacked it.

**Fix.** The roster stores the generation's number with each change. If two or more generations have followed, `status` and
`reconfigure` ask the replicas for the voters of all generations in their logs. A change that a later one had is dropped.

**Rejected.** Dropping a change once the generation's voter differs from the one that it replaced. An outdated directory
that enrolls replacements for a restore is in the same state, and those changes must stay. So no offline rule can
decide, and the expected failure, which ran offline, became a test on a cluster.

**Limit.** A change that 0.5.0 recorded has no number, and stays pending.

**Test.** `test_restored_roster_does_not_apply_its_changes_again` in tests/coordinator/procedures/test_change_checks.py.
