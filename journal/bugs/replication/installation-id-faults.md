# Installation IDs stopped intact replicas, and missed some old machines

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes.

| Symptom | Cause |
|---|---|
| Five replicas wait for `recover` after three lose power during their first start | An empty log sent its ID before it stored it |
| They also wait if a backup is restored twice, and a machine of the first restore boots | It carries that restore's IDs of all replicas |
| An old machine that has not restarted since `recover` loses confirmed versions | That process ignored every ID |
| So does one whose replacement was copied from its unfinished first start | Both had the same pending ID |
| So does one that ran beside its replacement | While lost, it adopted the other's ID without drawing one |

**Fix.** An ID has a version. A disk raises the versions of all its replica's IDs whenever it adopts one, and at each start before its
recovery, and stores them before it sends them. The process after `recover` counts as lost once another disk has raised its own ID, which
no discarded history can do.

**Failed attempt.** With equal version steps for all disks, an old machine's start could exceed its replacement's version before it heard of it.
That lost entries in 14 of 600 schedules. A disk with trusted entries now takes far smaller steps.

**Rejected.** Ordering restores by their terms: an election advances the term by up to 100 s. One ordered ID per replica: of two
concurrent installations, it would make only one lost, and possibly the new one.

**Cost.** An ID takes up to 25 bytes instead of 11. An empty or lost replica sends its first message one sync later, and writes its metadata once more when it has recovered.
Two machines that run as one replica make each other lost for as long as both receive messages.

**Still open: the wait after two restores.** Only clocks order two restores of one backup, for the [same reason](restore-cannot-identify-old-machines.md) as two enrollments.
An attempt made a recovered disk ignore IDs with an earlier `override_time`. That ended the wait, but [lost data](installation-version-faults.md) after a `recover`
with a fast clock, and was undone. Test: `tests/known_issues/test_restore_order.py`.

**Tests.** `tests/replication/test_installation_renewals.py`, and the simulator's workload `machines`, in which 168 of 300 schedules failed before the fix.
With real processes, none of the other four cases shows any more.

The fix changed every random schedule, and only rare ones detect the mutations `no-crash-vectors` and `truncate-at-damage`. So
`tests/replication/consensus/test_recovery.py` has a scripted schedule for each, besides the random ones with the seeds 34673 and 851. On each of ten seeds, it must pass without the mutation, and lose an entry with it.
