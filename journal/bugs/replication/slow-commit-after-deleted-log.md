# Commits resumed late after a deleted log (not reproduced)

- **Found by:** `benchmarks.faults.storage_faults`, at a load average of 60 to 80.
- **Symptom:** after a follower's log was deleted while the other follower was down, one commit took 10.7 s, against a limit of 10 s.
- **Cause:** not traced. Six trials at a load average of 40 took 1.6 to 2.1 s.
- **Fix and test:** none. The limit is one of wall-clock time.
