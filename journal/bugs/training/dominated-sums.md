# An opened sum was one member's gradient

**Found by** a model privacy reviewer: with 3 of 12 members late, a fraud sum had a correlation of 0.9999 with one member's gradient.

**Cause.** The quorum needs half of a class's weight, which one member can hold. The opening rules count rows, not members.

**Fix.** A prompt round leaves a class closed if one member has over 90% of its weight, and the absent members have as much as the other present ones,
or unknown rows. Later rounds wait for slow members while those absent members matter. The history checker requires both the closing and its cause.

**Tests.** `tests/training/leader/test_sum_planner.py`: the holder had 100% of four sums, and now has under 60% of each.

**Cost.** One round without a step. Each later round of such a job can wait up to twice `slow_member_timeout_seconds`. Other jobs are unchanged.

**No fix is possible for the rest.** A waiting round opens the sum although one member dominates it:

- **If that member holds nearly all of the class,** a step is a known function of its gradient, so the weights show what the sum shows. A minimum of members changes
  nothing, since two members with one row each meet it. Bounding its share gives those rows the rest of the weight, which isolates them instead.
- **If the other holders are down, or too slow for a waiting round,** the job has its quorum and must go on. Otherwise one silent member could stop it.
  `quorum_weight_fraction` near 1 makes the other choice.

Such a sum has at most 4,096 of that member's rows, so they are clipped and have [noise](../../decisions/row-hiding-limits.md).
`test_sum_that_is_one_members_gradient_is_not_opened` is the expected failure.
