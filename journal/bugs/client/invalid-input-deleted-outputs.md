# `simulate` deleted the previous run before it refused its input

- **Found by:** an independent model reviewer, with `--replicas 2`.
- **Cause:** the deployment and the submission did the checks, after the output directory had been emptied. An invalid
  member name, held-out table, feature setting or model module had the same effect.
- **Fix:** the runner makes those checks first, the job's with `check_job`.
- **Test:** `test_invalid_input_keeps_the_previous_outputs`.
- **Cost:** the held-out table is read once more, before the clock starts; not measured.
