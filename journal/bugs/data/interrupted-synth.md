# An interrupted `synth` left a directory that looked complete

- **Found by:** an independent model reviewer. After Ctrl-C, `simulate` trained on 4 of 40 members and exited with 0.
- **Cause:** the manifest and the held-out table were written before the members' files.
- **Fix:** the files are written to a hidden directory, and moved when all are complete, the held-out table last.
- **Test:** `test_interrupted_run_changes_no_file`. The original script waited for the held-out table before its Ctrl-C,
  so a copy that waits for the first member file was run instead.
- **Cost:** replacing an output needs disk space for both.
