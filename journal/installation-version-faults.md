# Versioned installation IDs miss old machines, and stop moved disks (open)

**Found by** an independent model tester, with real processes. Each case needs unrevoked old machines and an earlier `recover`.

## Old machines count as intact

A backup from before that `recover` is restored with directories that were installed before. Two paused old machines
resume and hear the IDs of their replacements, which are down. They still form a quorum, and a confirmed job is lost.

- One machine ran the earlier `recover` with a fast clock. **Cause:** `Installation.is_conflicting` takes the new IDs for obsolete.
  Before IDs had versions, both counted as lost. Without `is_obsolete` they do again, but
  `test_one_machine_from_before_a_restore_stops_no_majority` fails.
- They have not restarted since that `recover`. **Cause:** such a process adopts unknown IDs. Before IDs had versions, it ignored them.
  Ending its trust once it has caught up fails most cases of `test_discarded_histories.py`. So does ending it only for IDs with a later `override_time`.

## Moved disks count as lost

Two replicas still run the process after `recover`. Each is stopped, and a copy of its disk starts on another machine.
If both old machines boot later, the current ones count as lost, and the cluster waits for `recover`. It continued before IDs had versions.
**Cause:** both copies have `Metadata.override_time`, so each renews the same ID. Without that renewal,
`test_process_after_an_override_counts_as_lost_once_a_copy_of_its_disk_has_run` fails.

**Test.** `tests/known_issues/test_installation_versions.py`.
