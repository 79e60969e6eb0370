# The noise screen removed an honest holder's new pattern

**Found by** the month benchmark, after [the noise for real rows](../training/noise-for-real-rows.md). About one cold start in ten lost nearly all recall of the new pattern,
and two or three rounds of each job took no step.

**Cause.** On this table, honest sums are near the noise screen's threshold, as they were in 0.3.0. A large member's required noise and its pattern are then evidence,
and one round could lower it to 1/16 for the rest of the job. Such drops closed sums and raised the noise, and a closed round used the previous sum's excess a second time.

**Fix.** A closed round ages that excess. In a sum with noise, the evidence against a member with over 1/16 of a class is limited while the excess is slight.

| Day 38, data seed 7, seeds from 701; next day | Jobs | AUC: mean (worst) | Pattern's recall: mean (worst) | Closed rounds |
|---|---|---|---|---|
| 0.3.0 | 18 | .9332 | .34 (.17) | 0 |
| Before | 12 | .9312 (.9173) | .37 (.03) | 2.8 |
| Only the ageing, and [minor terms](minor-class-voids-a-holder.md) | 12 | .9292 (.9053) | .32 (.04) | 1.6 |
| Failed attempt: also a reserve of 20% of the rows | 12 | .9312 | .31 (.03) | 0.3 |
| Failed attempt: the limit for all members | 12 | .9341 (.9319) | .36 (.23) | 0.6 |
| Fixed | 18 | .9335 (.9288) | .40 (.23) | 0.6 |

The first twelve seeds chose the fix. The limit for all members raised the loss to `shared_noise` on flights from .0128 and .0091 to .0144 and .0149,
against a margin of .015. With the fix, the second run is unchanged.

**Tests.** `test_slight_excess_of_noise_leaves_honest_members_most_of_their_weight` and `test_closed_sum_ages_the_evidence_of_the_noise_screen`.

**Cost.** A large attacker with weak noise loses weight more slowly. One hostile member of 12 cost at most .0045 in nine runs, and .0074 without the limit.
