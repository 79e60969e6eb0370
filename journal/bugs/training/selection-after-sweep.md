# Selection discarded a pattern on a wide table's last columns

- **Found by** `benchmarks.quality.new_column`.
- **Symptom.** A cold start's published weights had an AUC as low as .51 on a pattern that its newest weights had learned.
- **Cause.** Since 18e8d8e, wide models admit uninformative terms, so the validation AUC peaks at about version 3. The sweep tests the last columns in round 4.
- **Fix.** A cold start on a wide table restarts selection at each accepted version up to 5. The rule reads only the round index.

| Before; after, seeds 41-46 | Pattern AUC: median | Worst | Report AUC |
|---|---|---|---|
| `shift` | .83; .90 | .70; .88 | .9400; .9376 |
| `both_tails` | .73; .88 | .51; .82 | .9414; .9367 |
| No pattern | | | .9407; .9398 |

- **Failed attempts.** A first selectable version of 7 to 16 costs up to .005 more AUC. On 40 columns the rule costs .006 for .01 of pattern AUC.
- **Test.** `test_cold_start_publishes_a_pattern_on_the_last_column_of_the_sweep`.
- **Cost.** .001 to .005 AUC on wide tables that peak early. The overfitting itself remains.
