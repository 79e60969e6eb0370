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

**[Fixed later](reference-penalty-hid-noise.md).** On the smaller table, 2 of 10 runs exceeded the margin, with either warm-up. The tester measured .0046 there, and at most
.0016 in three runs on a real cluster.

**Cause of the kept weight.** In 2 of 51 seeds, the reference screen lowered the member's weight to between 1/8 and 1/2 within four rounds.
The noise screen tests the sum after that penalty, so its own penalty stayed at 0 to 2, against 44 in a typical job. Seed 47 kept 1/16 to 1/2
of its weight for the whole job, and lost .0036 against absent. Seed 32 lost the weight in round 15, and no AUC. Which seeds do so
depends on the BLAS kernel. With a reference penalty of at least 4, 11 of 12 seeds kept a mean weight of 0.15 to 0.21 in rounds 7 to 11.

**Its test.** `test_noise_screen_removes_the_weight_despite_a_reference_penalty` in `tests/screening/test_shared_noise_weight.py`
sets that minimum. It measures the weight, not the AUC.

## A higher limit for the first sums (failed)

In the second and third sum, the basis misses the reference's own error. That part was at most 1.0 times the reference's variance in the second sum of honest jobs on `regional-300`, `card_window-900k`
and a table of rules. It was 1.6 to 4.2 under `shared_noise@0.12` of a large set. So those sums were screened with that variance as an allowance. But `instant_scams` has drift, and its honest second sum had 1.7.

| The second and third sum's ratio | Expected failures that pass, of 2 | `instant_scams`, all honest, seed 2: the lowest weight that this screen leaves |
|---|---|---|
| The missed part over 1 plus the limit | 1 | 9/16, for a member with 5% of a class |
| The missed part minus 1, over the limit | 2 | 3/16 for that member |
| That, after [the later fixes](noise-screen-blames-large-members.md#three-more-causes-in-the-network-stage) | Not run | 7/16, for a member with 12% |

An honest member then loses weight for nothing: an earlier start has never gained AUC, because the step already replaces the missed part of those sums by the reference's gradient.
