# A user's `secrets.py` was run by `simulate`

- **Found by:** An independent model reviewer.
- **Symptom:** The replicas exited, with an error that did not name the file.
- **Cause:** `python -m` puts the working directory first on the import path.
- **Fix:** Child processes start with `-P`, and `simulation/processes/launcher.py` appends the directory.
- **Test:** `test_file_in_the_working_directory_does_not_replace_a_library`.
- **Cost:** None known.
