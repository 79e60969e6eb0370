# The search for a version read another model's upload

- **Found by:** two independent model testers.
- **Symptom:** with 0.8 GB of another model's table between a job's start and its first version, reading that version blocked the leader
  for 0.22 to 0.32 s. A few gigabytes or a cold disk could cause an election.
- **Cause:** `find_version` read and decoded every entry from the job's start.
- **Fix:** the state marks a version's log index once more than eight other entries precede it, so a search reads at most ten.
- **Rejected:** an index of every version grows each checkpoint, although one model's versions are nearly consecutive.
- **Cost:** about 12 bytes of state per mark.
- **Test:** `test_version_is_found_without_reading_the_uploads_before_it`.
