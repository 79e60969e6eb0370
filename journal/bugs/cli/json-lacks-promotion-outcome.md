# `job.promotion.outcome` was not in the JSON output

- **Found by:** an independent model tester.
- **Symptom:** the manual tells a scheduler to read that key, and no command printed it.
- **Cause:** it was a property, which msgspec does not encode.
- **Fix:** `Promotion` copies it into a field whenever it is created or decoded, so every JSON output has it, also for
  earlier jobs.
- **Cost:** about 20 bytes per job.
- **Tests:** `test_json_output_has_the_outcome_of_the_promotion`.
