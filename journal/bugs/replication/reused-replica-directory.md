# A reused replica directory revoked nothing

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. At a second restore with the same directory names, `enroll` refused and advised
"use that". The new machines so had the old machines' keys. Those booted during a partition, there were two leaders, and
confirmed versions were lost.

**Cause.** `enroll` cannot tell an unused directory from the kept copy of an installed one, and assumed the first.

**Fix.** `enroll --output` gives a replica's complete directory a new key, and lists the previous one as revoked. It keeps
`replica.toml`. It still refuses a directory with a log or other files, or with `--request`, but advises only a new one.

The same tester noted that the restore omitted settings such as `allowed_modules`. Step 2 now copies them.

**Still open** if the operator installs a kept copy without `enroll`.
Nothing then revokes that key. The log cannot tell a second machine of one ID from a restart with a rolled-back disk.

**Tests.** `test_reused_replica_output_gets_a_new_key_and_keeps_its_settings`,
`test_output_keeps_the_key_of_a_started_or_other_replica`; `tests/replication/test_restore_with_old_machines.py`.
See also [the outdated roster](../pki/outdated-roster-left-old-machine-valid.md).

**Cost.** Repeating the command for a replica issues another key, where it failed before.
