# Rules learn which bank is absent

- **Found by:** two independent model testers.
- **Symptoms:**
  1. A bank without ceilings was down, or a bank with ceilings had an empty file, while investigation units held its fraud. The rules had
     296 to 520 conditions on its country, and nine of ten models lost about 0.007 AUC and 0.05 recall.
  2. `test_rules_do_not_learn_the_absence_of_a_member` passed by its seed. With seeds 1 to 10, the selector `missing value` lost 0.027 to 0.032 AUC
     in 8 runs that lack fraud rows, and in 2 that lack legitimate rows.
- **Causes:**
  1. The test of `trees/missing_rows.py` ran only if the sums lacked a share of the class weights, which are 0 for both kinds of bank.
  2. The test found the column that identifies the bank, but not a second column that has one value at that bank. The root's coarse cell dilutes
     that value with other rows, while a split isolates it. The test compared the step rows with the mean of both classes' sums, which is only half
     of the deficit away, so it had half of the possible standard errors. One missed round sufficed, because the rule then removed the residual.
- **Fix:**
  1. `Participation.estimate_missing_share` counts a depleted member with its expected weight, through the function that the quorum uses. A member with
     neither ceilings nor a declared row may hold any share.
  2. The five standard errors are measured from the class's own sum plus its noise. That the excess explains half of the deficit is now a separate
     condition, without a margin. All 60 runs (two classes, three selectors, seeds 1 to 10) then lost at most 0.0002.
- **A first fix was incomplete:** on the first symptom's table, 2 of 12 jobs still had 207 and 380 conditions on the country, also with ceilings, although they lost
  no AUC. The network had learned the country, and the step rows balanced its cell, so there was no deficit to explain. A cell is now also biased if the members
  have under a quarter of the step rows' share of exactly one class, by five standard errors. None of 8 jobs, with those two, then had such a condition. A later change [brought some back](#rules-test-the-country-again).
- **Rejected, without a run:** testing in every round. Only a complete round clears a result, so drift between the table and the members could
  block a feature for the whole job.
- **Cost:** none while all members are present with their rows. With a tenth of the members slow, single runs of 40 boosting rounds blocked one to three more features.
  `card_window` with a fifth of its rows had .9424 and .345, against .9425 and .344. `instant_scams`, whose slow members held 70% of the fraud, had .9248 against .9257, and equal recall.
- **Tests:** `test_rules_do_not_learn_the_absence_of_a_member`, `test_sums_lack_the_rows_of_a_member_that_is_down_or_depleted`,
  `test_cell_that_members_lack_in_one_class_is_biased_without_a_residual`.

## Rules test the country again

An independent model tester [ran the first symptom's script again](../../decisions/reported-bugs-on-0-6.md), which fails above 20 conditions on the country.
Since 709f387c, a blocked feature [keeps the residuals that the step rows confirm](blocked-features-exceed-the-margin.md), and the script has failed in 5 of 8 runs.

| Code | Conditions on the country, per job | AUC on new rows | Change of that country's mean score by the rules, relative to the others |
|---|---|---|---|
| 0.5.0 | 445 to 885 in 4 of 5 jobs, and 0 in one | .935 to .938 in those four | +1.1 to +1.4 in those four |
| 476015ae and 2b583226, before that change | 0 in 12 jobs | Mean .9431; .9363 to .9468 | -.18 to .00 in 3 jobs |
| From 709f387c to dfdafcda | 5 to 55 in 29 jobs; over 20 in six | Mean .9432; .9390 to .9459 | -.15 to +.03 in 12 jobs |

So the conditions are back, but no loss was measured on average. The job with 55 conditions had the lowest AUC since the change, and its scores were not compared: the last column covers jobs with at most 22.
The network alone raised that country's scores by up to 1.6, before and after the change.

- **Open.** Release 0.5.0 promises that such a feature gets no rules. The change stays, because it repairs a loss that exceeded the margin. No fix was tried, because the source was frozen.
- **Test:** `test_rules_do_not_read_the_column_that_identifies_an_absent_member` is an expected failure with 29 conditions. It passes at 2b583226.
