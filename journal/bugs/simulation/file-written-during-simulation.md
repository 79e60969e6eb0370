# `simulate` deleted a file that a user wrote during the previous run

- **Found by:** an independent model tester, in the fix of [replaced-user-files.md](replaced-user-files.md).
- **Cause:** at its end, a run recorded everything in `cluster/` as its own.
- **Fix:** it records only the names that it creates there. The next run refuses any other file.
- **Tests:** `tests/simulation/test_run_directory.py`. `test_simulate.py` checks after each run that the list of names is complete.
- **Second fix:** `cluster/deployment/` and the replicas' backups were still recorded whole. Now each role's file names are
  listed, and only for the simulated members, so a copied replica or a newly enrolled member is kept too.
- **Limit:** a change during the run to one of the run's own files is not detected.
- **Cost:** a new kind of file in a deployment must be added to the list, which `test_simulate.py` enforces.
