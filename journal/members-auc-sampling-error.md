# The error of the members' AUC refused good warm starts

**Found by** intermittent failures of `tests/coordinator/test_table_corruptions.py`.

**Symptom.** A warm start that was 0.001 better than its parent on the same rows was refused, because the AUC "fell from
0.838 to 0.826 on the members' rows", on a table that happened to be harder.

**Cause.** Each side was one round's estimate, with a sampling error. There is also a bias. Members score their rows under the
training noise, which was stronger in a job's first two rounds: dropout 0.68 against 0.62, because the first sums count fewer rows.

These are 45 clean warm starts of three rounds on that test's data, with 2,000 fraud scores per round. The record is the mean
of the promoted job's last four rounds.

| The warm start's estimate | Mean fall from the record | Standard deviation | Falls above 0.01 |
|---|---|---|---|
| Round 1 | 0.008 | 0.007 | 14 |
| Round 2 | 0.009 | 0.006 | 21 |
| Rounds 2 and 3 | 0.005 | 0.005 | 7 |
| Round 3 | 0.001 | 0.005 | 1 |

**Fix.** Each side is the mean of up to four last rounds, without the job's first two if it has more. The limit is 0.01.

**Failed attempts.** Requiring three standard errors as well let a warm start lose about 0.02, beyond the documented limit. It was removed.
Comparing every warm start with its own first round would hide a loss of 0.008, as the table shows.

**Tests.** `test_limit_applies_to_the_members_mean_auc_of_the_last_rounds` and
`test_training_noise_of_the_first_rounds_does_not_prevent_a_promotion`.

**What remains.** A refusal also needs a fall of 0.01 on the table. In those 45 jobs that fall was -0.002 ± 0.003, and never reached the limit.
On a table that is harder by that much, a clean job of three rounds is still refused in about 1 of 45 cases; longer jobs average more rounds.
For a clearly better warm start, the first round replaces the record, so the bias makes that comparison lenient.
