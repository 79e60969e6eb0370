# Honest members were excluded for noise with 1,000 reference fraud rows

- **Found by** an independent model tester: 3 of 6 all-honest jobs on a real cluster named a member of regional-300, and 5 of 12 in process.
- **Cause.** [Two fixes of the margins](margins-on-fresh-seeds.md) together. The first let the noise screen judge the second sum, of which the basis still misses
  much. The second kept the resulting penalty high enough to exclude the member.
- **Fix.** The screen ignores the first three sums again, as 0.3.0 does. That cleared the tester's five jobs, and eight on fresh seeds named nobody.
- **Failed attempts.** A lower limit on the penalty, and restoring less weight, each left 2 of the 5.
- **Test.** `test_first_three_sums_give_no_evidence_of_noise`.
- **Cost.** Two cases of `tests/screening/test_penalty_recovery.py` are expected failures, with their limits unchanged.

| `shared_noise@0.12+count_inflation`, in process: worst AUC loss (runs) | Margin | One sum ignored | Three |
|---|---|---|---|
| regional-12, against absent (10) | .003 | .0007 | .0009 |
| The same with 2 million rows, against a set whose updates are refused (10) | .003 | **.0041** | **.0041** |
| wide-1000, small set against all honest (3) | .009 | Not run | .0074 |
| regional-300 with 20 million rows, against all honest: small set; large set (2) | .009; .017 | Not run | .0019; .0067 |

**Still open.** On the smaller table, 2 of 10 runs exceed the margin, with either warm-up. The tester measured .0046 there, and at most
.0016 in three runs on a real cluster. No fix was tried, and no quick test shows it.
