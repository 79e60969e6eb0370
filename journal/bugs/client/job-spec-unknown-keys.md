# `submit_job` ignored a misspelled key

- **Found by** an independent model tester: `JobSpec(features={"ignored": ["x0"]})` trained on `x0`.
- **Cause:** only job files went through `convert_settings`.
- **Fix:** `validate_job_spec` calls it too. A program with such a key now fails.
- **Test:** `tests/client/test_api.py`.
