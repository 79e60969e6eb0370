# `simulate` deletes its outputs, and then rejects the round counts

- **Found by:** an independent model tester.
- **Symptom:** with `boosting_rounds = 10` and `--rounds 5`, the previous model and reports were gone before the error.
- **Cause:** only the leader divided the rounds, so `check_job` and `job check` accepted such a job.
- **Fix:** `check_job` divides them too, with the reference rows that the leader would decode.
- **Cost:** `job check` also encodes the reference rows.
- **Test:** `test_invalid_input_keeps_the_previous_outputs`.
