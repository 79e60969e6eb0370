# Versioned installation IDs missed old machines, and stop moved disks (partly open)

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes. Each case needs unrevoked old machines and an earlier `recover`.

## Old machines counted as intact

A backup from before that `recover` is restored with directories that were installed before. Two paused old machines
resume and hear the IDs of their replacements, which are down. They still formed a quorum, and a confirmed job was lost.

| Trigger | Cause | Fix |
|---|---|---|
| The earlier `recover` had a fast clock | A disk ignored IDs with an earlier `override_time` | That rule is removed |
| No restart since that `recover` | Such a process adopted unknown IDs for as long as it ran | It stops after a pause of 4 s, or 4 s without a leader |

With real processes, each case lost the job in 2 of 2 runs before, and in 0 of 2 now.

**Failed attempts.** Ending the adoption once the process has caught up fails most cases of `test_discarded_histories.py`:
one returning machine stops a restored majority that serves. So does ending it only for IDs with a later `override_time`.

**Cost.** The [wait after two restores](installation-id-faults.md) returns, and follows such an outage as well as a restart. In 100 simulated repeated restores,
replicas paused for 5 s before the discarded machines returned. All 100 clusters now wait for `recover`; none did before.
86 also need `--discard-through`, for the discarded history's entries. None loses a confirmed entry.

**Still open.** Old processes still adopt the IDs if they measured no outage, as when a suspension stopped their monotonic clocks, or if
their override is still pending. Their inputs then equal those of a restored majority that hears a discarded machine with a fast clock, and that majority must continue.

## Moved disks count as lost (open)

Two replicas still run the process after `recover`. Each is stopped, and a copy of its disk starts on another machine.
If both old machines boot later, the current ones count as lost, and the cluster waits for `recover`. It continued before IDs had versions.
**Cause:** both copies have `Metadata.override_time`, so each renews the same ID.

**Failed attempt.** Without that renewal, an old process that still runs counts as intact, which can lose entries:
`test_process_after_an_override_counts_as_lost_once_a_copy_of_its_disk_has_run` fails on 5 of 5 seeds.

**Tests.** `tests/replication/test_installations_after_override.py`, and for the open cases `tests/known_issues/test_installation_versions.py`.
