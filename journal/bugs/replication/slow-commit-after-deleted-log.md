# Commits resumed late after a deleted log (not reproduced)

- **Found by:** `benchmarks.faults.storage_faults`, at a load average of 60 to 80.
- **Symptom:** after a follower's log was deleted while the other follower was down, one commit took 10.7 s, against a limit of 10 s.
- **Cause:** not traced. Six trials at a load average of 40 took 1.6 to 2.1 s.
- **Repeated before 0.6.0:** ten trials at a load average of 67 to 100 on 32 cores took 2.3 to 6.4 s. The time includes the start of the other follower's process, whose imports
  alone took 2.8 to 6.1 s at that load, for about 1.3 s of CPU. That fits the 10.7 s, but no trial reached it.
- **Fix and test:** none. The limit is one of wall-clock time.
