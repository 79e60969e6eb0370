# `simulate` and `synth` deleted files that they had not written

- **Found by:** an independent model reviewer.
- **Symptom:** in a directory that either command had once used, a later deployment with its authority's key, or a real
  held-out table, was deleted with exit status 0.
- **Cause:** the existence of `.fedauc-run` or `consortium.json` vouched for every later file with an output's name.
- **Fix:** `data/owned_outputs.py` records a digest of each output, and deletes nothing unless every file matches. A run
  that was killed has no record, so its `cluster/` is renamed instead. Sizes and timestamps were rejected, because a copy changes them.
- **Other commands:** `init`, `enroll --output` and a signing request need an empty directory. `predict`, `export` and the
  member host replace only the file that the user names; the first two do so atomically, and never if it is their input.
- **Tests:** `tests/simulation/test_run_directory.py`, `tests/data/synthetic/test_replacement.py`.
- **Cost:** the outputs are hashed after a run and before the next; not measured. Outputs of 0.3.0 have no digests, so they are refused.
