# `simulate` deleted a file that a user wrote during the previous run

- **Found by:** an independent model tester, in the fix of [replaced-user-files.md](replaced-user-files.md).
- **Cause:** at its end, a run recorded everything in `cluster/` as its own.
- **Fix:** it records only the names that it creates there. The next run refuses any other file.
- **Tests:** `tests/simulation/test_run_directory.py`. `test_simulate.py` checks after each run that the list of names is complete.
- **Limit:** `cluster/deployment/` and the replicas' backups are recorded whole, because the processes choose their file names:
  `tests/known_issues/test_ambiguous_files.py`.
- **Cost:** none.
