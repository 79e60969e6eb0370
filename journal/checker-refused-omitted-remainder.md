# The history checker refused a remainder that was rightly left out

**Found by** a model developer: about 1 in 500 whole-system schedules reported "lowers a weight without a cause".

**Cause.** The checker was wrong. Screening had lowered the weight of a member with 7 fraud rows, so its
[remainder](../docs/masking.md#what-is-refused) was left out of the next rounds, in which all multipliers were full. The checker
knew only causes within one version. An audited `fedauc simulate` could fail in the same way.

**Fix.** The checker derives possible suspects from each member's last eight versions. It accepts the omission only of a
whole remainder of under 32 rows that has one. The log does not record an implausible norm, so in a job without
reference rows, every member that has had an update applied is a possible suspect.

A later change let the leader omit a suspect's minor term too, and made the limit of small batches depend on ceilings. Reading
it showed that the checker lacked both rules, and it now has them.

**Tests.** `test_remainder_may_be_left_out_only_for_a_suspect` and the two after it in tests/simulation/checker/test_history.py.

**Cost.** None in the product.
