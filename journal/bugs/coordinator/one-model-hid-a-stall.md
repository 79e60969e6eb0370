# One model's versions hid another model's stall

- **Found by:** two independent model testers, in the code.
- **Symptom:** a leader that some members of a stalled job could not reach kept its role while any other model committed versions.
- **Cause:** the detector watched the sum of all models' versions.
- **Fix:** it watches the running job that has waited longest for a version.
- **Cost:** none.
- **Test:** `test_progress_of_one_model_does_not_hide_the_stall_of_another`.
