# The error of the members' AUC refused good warm starts

**Found by** intermittent failures of `tests/coordinator/jobs/test_table_corruptions.py`.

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

## One round was still too few

**Symptom.** The same test failed in 4 of 160 runs, each time with this objection. Its second table is harder by 0.014.

**Cause.** A job of three rounds has one usable round. The estimated fall had a mean of -0.001 and a standard deviation of 0.005,
so the limit was about 2 deviations away.

**Fix.** If a warm start has its parent's features and equivalent weights, and every member's data digest is unchanged since the
parent's job, both estimates measure the same AUC. Only then does the fall also need two standard errors. Weights are equivalent if their scores
correlate at 0.997, on the probe rows and on perturbed copies, which also test the inputs that a damaged table keeps constant.

**Result.** None of 160 runs failed. The fall was 0.031 ± 0.005 below its limit, and at least 0.019. In 270 clean jobs,
the correlation was 0.9989 ± 0.0003. Of 237 warm starts of 3 to 6 rounds on corrupted tables, the same 185 are refused with and without the fix.
This check objects to 18 of them instead of 19.

**Failed attempt.** Averaging all rounds with equivalent weights, each corrected by the AUC that its noise costs on the held-out rows,
removed the bias. But the deviation fell only from 0.0056 to 0.0046, and 2 of 170 runs failed.

**Test.** `tests/rounds/test_promotion_sampling_error.py`.

**What remains.** With changed files, the members' rows may really be harder, and a short job has no further evidence of that.
On a table that is harder by 0.01, such a clean job of three rounds is still refused in about 1 of 45 cases
(`tests/known_issues/test_promotion.py`); longer jobs average more rounds.
For a clearly better warm start, the first round replaces the record, so the bias makes that comparison lenient.

## An exact standard error trades one fault for the other

The rule's standard error is an upper bound, 1.75 times the true one at an AUC of 0.83. These are the shares of 300 trials of `member_auc_falls` in which it objects:

| Fraud scores | Standard error | No fall | A fall of 0.005 | 0.015 |
|---|---|---|---|---|
| 500 | The bound; the true one | 0%; 3% | 0%; 7% | 2%; 27% |
| 2,000 | The same | 0%; 3% | 1%; 14% | 32%; 72% |

The true one was not adopted. It would bring back the refusals of clean jobs that this file describes, and still miss a quarter of those falls.
