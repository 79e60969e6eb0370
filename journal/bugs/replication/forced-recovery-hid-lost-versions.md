# `reconfigure` hid the versions for which a cluster had stopped

- **Found by** an independent model tester, who rolled back the disks of a cluster without an archive.
- **Symptom.** The cluster stopped, as it should. `fedauc reconfigure` then said "has no leader (replica 0: its role is leader ...)", and advised `recover` and `--force`.
  That command printed no warning, so an operator confirmed a loss that neither command had named. When one sealed replica still had versions 5 to 8 in 27 committed entries,
  it continued from another log's 21, because that had a later term. The versions remained only in `log.retired-1`.
- **Cause.** Only `fedauc status` added the stop to a replica's status. A forced plan judged a loss by counting intact directories, and a rolled-back one looks intact.
- **Fix.** A replica's report names the lost version if its last non-empty entry is `VersionsLost`. A planned change shows that as the reason, and a forced one warns if its base has it.
  The plan also warns if a sealed log of the base's generation has committed more entries than the base has. As after any warning, the roster's later keys then replace earlier ones.
- **Wrong guess.** The replicated state has the loss, but a sealed replica applies no entry, so its state is empty.
- **Failed attempt.** The second warning was first among `ForcedPlan.warnings`. The simulator's checker accepts a loss after any of those, so it no longer detected the mutation `selects-any-log`.
  The warning now has its own field, which the checker does not read.
- **Rejected.** Selecting the survivor as the base. Both logs can have committed entries that the other lacks, so the operator must choose.
- **What remains.** A rolled-back cluster that no witness has stopped, and whose log has outgrown the survivor's, gives no warning. The survivor itself exits with an error when it meets that leader.
- **Cost.** Each report reads one entry of at most 4 KB.
- **Tests.** `test_reconfigure_names_the_version_for_which_the_cluster_has_stopped` and `test_plan_warns_of_a_sealed_log_whose_committed_entries_a_later_term_lacks`.
