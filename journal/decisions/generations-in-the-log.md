# Generations in the replicated log

**Problem.** Release 0.4.0 guessed which machine was old, from installation IDs, the time of `recover` and jumps of the term. Twelve expected
failures of the log showed restores that lost entries or stopped a majority, and each fix had caused a new one. A follower that resumed from a
memory snapshot stayed behind for all 30 simulated seconds with a healthy status (3 of 3 seeds). Replicas could not be added or moved.

**Decision.** The authority declares the voters ([docs/design/replication.md](../../docs/design/replication.md#generations)). Installation IDs, overrides, term
jumps and the comparison of histories in votes are deleted. Crash vectors stay. `replication/` grew from 4,385 to about 5,700 lines, so the
guess that the replacement would be smaller was wrong: it also copies logs, plans records and writes an archive.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a learner catches up | It pulls committed entries by request and reply. The same code serves a lagging voter, a wiped one and a forced generation | The leader's appends. A moved replica has the ID of a running voter, and the voters of a forced generation have no leader |
| How two logs are compared | By term and data digest | By index and term, which two histories now reuse |
| Where a planned record is | It names the only term in which it may be appended | Naming its index, which moves while jobs run. Naming neither lets a retry append it twice, and a replica that hears that it is in effect cannot tell which copy committed |
| A second request for a voter ID | Returns the same one | A fresh one. A record of an interrupted command could still commit, and would name a voter that no longer exists |
| What the archive delays | The leader's commit index, so followers, learners, offline readers and records need no rule | A separate reported index in every reader |
| Writes to the archive | One at a time | Pipelining, which lets an old leader create the object after a forced record |
| The base if there is an archive | The archive. A sealed log's later entries were never reported | The longer of the two, which needs the operator to upload entries |
| An outage of the archive | Followers replace a leader that commits nothing, as always. 600 simulated seconds cost 80 elections, and commits resumed 0.4 s after the outage | Keeping the leader, which may be the only one that cannot reach it |
| Ranking replicas for the handover | Not adopted | Its prototype added 231 lines and removed 206, left three recovery tests failing, and had a threshold fitted to the tests |

In simulation at 80 ms round trips, the time from a planned record to the next commit had these medians and maxima over 20 seeds: 0.67 and 1.64 s from three to five
voters, 0.65 and 1.59 s for a move, and 0.54 and 0.59 s from five to three. That leaves out connections and the coordinator.

## What the simulator found

The Spin model had passed before any code was written. These faults are in steps that it does not have.

- **A learner counted as a survivor.** A plan gave no warning although its only sealed directory had been a learner with the voter's replica ID (seed 1505 at
  that commit). A directory now stores the generation in which it gave up its vote.
- **A forced generation showed entries that its archive lacked** (seed 3330). The archive was still being filled, so a backup was the base, and the old quorum
  archived another entry at the record's index. A generation with an archive now reports nothing before its first own commit.
- **A backup that was copied over a voter made it vote in the parent generation with the child's segments.** Scanning the log for records did not help,
  because the copy had overwritten the record. Each adopted record now has a file of its own.
- **A base that changed after the plan blocked its generation without a reason** (seed 1083, two overlapping commands). It still blocks, and the status names the remedy.
- The other failures were the harness's. For example, it had freed the budget of lost disks while a removed voter still held needed entries, had not counted a rolled-back
  voter's acknowledgement, and had started an unsealed copy.

A first version of the random schedules detected only 7 of 13 removed rules in 250 seeds each. Faults at the steps of a command, and a partition that joins a stale minority with a lost
disk, raised that to 13 of 15 within 400 seeds; `keeps-trust` and `next-leader-ignores-record` stay undetected. So each rule also has a scripted schedule in
tests/replication/generations/test_rules.py, which passes with the rule and loses an entry without it. `no-crash-vectors` already had one. Spin's
`fetches-longer-log` has no counterpart, because voters do not fetch from each other without ranking.

## Other findings

- **The udev rule covers little.** Linux added the `NEW_VMGENID` event in 6.8 (ad6bcdad2b67) and reverted it in 6.9 (3aadf100f93d). The rule is shipped, untested. The protocol's own
  detection needs no kernel support, and also covers a resumed leader.
- Removing the proof by commit index from `chain.py` broke a repair of format 2. It stays for headers without a link, and keeps the old threshold of 10^9 for their terms.
- Without term jumps, headers no longer tell two histories apart. A voter notices a discarded history's files by the missing record. If such files are mixed and then sealed,
  only the versions' digest chain shows it, in `fedauc verify` and when the entries are applied.
- **A slow successor.** A replica with 5.3 s per sync was impaired only for the last 1.3 s of each write, so leaders kept resigning to it. Its links no longer count after a slow write.
  That one change also fixed the partitions of five replicas.
- **A silent member.** After 45 s without a version, a replica yields to a peer that hears a strict superset of its members. The rule uses no role, and supersets cannot form a cycle. A hostile member
  can provoke it in a round that takes longer, so each election doubles the wait for the rest of the job.

## Known issues and removed tests

Names omit `test_`. New tests are in tests/replication unless a directory is named.

| Expected failure | Outcome |
|---|---|
| `old_processes_after_an_override_count_as_lost_if_their_clocks_stopped` | Fixed: `old_processes_are_sealed_after_a_restore_whatever_their_clocks` |
| `old_machines_of_moved_disks_stop_no_majority`, `one_old_machine_stops_no_restored_majority`, `machine_of_an_earlier_restore_stops_no_majority` | Fixed, with the same names in `old_machines`. An outdated operator directory replaces the wrong clock |
| `stale_machine_with_the_id_of_the_backup_is_not_elected` | Fixed: `restore_waits_for_the_backup_while_a_stale_machine_runs` |
| `rollback_does_not_repeat_an_override_beside_an_uninformed_peer` | Fixed: `rollback_does_not_repeat_a_forced_generation` |
| `copied_backup_is_detected_if_the_next_segment_begins_a_term` | Fixed, in `format_2_headers`. Its backup's metadata now has format 2 too, as a real one has |
| `unrevoked_old_machines_that_reach_no_new_machine_commit_nothing` | Fixed with an archive: `restore_returns_every_entry_and_an_old_quorum_commits_nothing`. Otherwise impossible |
| `replica_that_resumes_from_a_memory_snapshot_elects_no_stale_log` | With an archive, the stale log commits nothing: `replica_that_resumes_from_a_memory_snapshot_loses_no_entry`. Otherwise impossible |
| `recover_names_a_committed_entry_that_no_survivor_has_heard_of` | Fixed with an archive: `entry_that_no_survivor_has_heard_of_is_restored`. Otherwise impossible: `plan_warns_of_entries_that_no_survivor_has_heard_of` |
| `four_of_five_replicas_commit_after_a_torn_append`, `two_replicas_repair_their_newest_segment_and_index` | Impossible. `repair` shows that each waits, and that a forced generation ends the wait |
| `elections_end_if_the_only_unimpaired_replica_has_a_slow_disk`, `elections_end_with_five_partitioned_replicas_and_a_slow_disk` | Fixed, in `stalled_leader` |
| `connected_member_without_updates_does_not_prevent_the_handover` | Fixed, in coordinator/`handover_declines` |
| `worker_without_a_roster_reports_its_connected_members` | Fixed, in coordinator/`health`. A report names the members that its roster lacks. Naming all would cost an estimated 130 kB per report at 10,000 members, so that is paid only until a roster arrives |
| `replicated_state_does_not_grow_with_the_job_count` | Open. The state grows by 444 bytes per job, or 3 MB a year at 20 jobs a day |
| Four other cases of `handover_stalls`, the outdated replica of `partial_partitions`, and two repairs of `log_format_2` | Open. They cost availability only |

[docs/reference/guarantees.md](../../docs/reference/guarantees.md#what-no-protocol-can-do) has the arguments for "impossible".

Of the 13 regression scripts for 0.4.0's log on real processes, nine pass unchanged. `recover_discards_running_log` passes with the new steps. `committed_tail_discarded` passes once it accepts the role
`candidate`, which a leader has while its unreadable last entry may be a record. `unreadable_revocation_file` no longer applies, because replicas write no such file.
`torn_entry_with_one_replica_down` still shows the documented wait.

| Removed file | Its scenarios |
|---|---|
| `override`, `recover_help`, and three overrides in `recovery` | `seal` and `old_machines` |
| `discarded_histories`, `installations`, `installations_after_override`, `restore_with_old_machines` | `old_machines`. A replica of a discarded history is now sealed, where it stopped with an error |
| `installation_renewals` | `old_machines` and the workload `generations`, with `reconfigure` in place of a silent replacement. **Lost:** two unsealed copies of voters' directories are no longer recognized; they exceed the fault budget |
| `diverged_follower_status`, `outdated_empty_position`, the spans of `many_segments` and `discarded_histories`, and the storage of installation IDs | Their mechanisms are gone |
| The workloads `recover` and `machines`; the mutation `recover-elects-any-log` | The workload `generations`; the mutation `selects-any-log` |
