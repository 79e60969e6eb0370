# The history checker refused the suspects of an oversized boosting sum

- **Found by** an independent model tester, with `simulate --audit`, two live replicas and a hostile member among 17.
- **Symptom.** The run exited with 1, because a boosting version had all members as suspects "without a cause".
- **Cause.** That sum's norm was implausible, which is a documented cause. The checker accepted it only in jobs without reference rows, but the boosting stage tests the norm in every job.
- **Fix.** The checker also accepts it in a boosting version. It cannot recompute the step rows' norm, so it does not check that limit.
- **Test.** `test_norm_of_a_boosting_sum_can_make_all_members_suspects`.

## What the checker no longer sees

An independent model tester changed the leader so that every boosting sum is implausible. An audited `simulate` of `bank_pilot` with honest members then reported no violation. The checker still tests those
versions' weights, noise, sums and omitted terms. But with two live replicas, such a bug would let the helper see groups of 32 rows instead of 512.

No test of the boosting stage named its suspects. `test_only_an_implausible_norm_makes_all_members_suspects` now fails if the leader always or never finds a sum implausible. The checker is unchanged: the log lacks the
step rows' norm, and a limit from the members' payloads would be a guess.
