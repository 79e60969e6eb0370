# The history checker did not know which small terms are left out

**Found by** a model developer: about 1 in 500 whole-system schedules reported "lowers a weight without a cause". A model reviewer found that the first fix was too loose.

**Cause.** The checker was wrong. Screening had lowered the weight of a member with 7 fraud rows, so its
[remainder](../../../docs/design/masking.md#what-is-refused) was left out of the next rounds, in which all multipliers were full. The checker
knew only causes within one version.

**First fix, replaced.** The checker accepted an omission for every *possible* suspect. Without reference rows that was every member, and it never required an omission.

**Fix.** Each version records the members that it made suspects. From those, the checker derives exactly which terms are left out, and reports a missing
omission as well as an extra one. It also checks the list: each suspect needs a cause in that version, and each cause a suspect. Two things stay unverified,
because the log lacks them: whether a term of 32 rows or more shared a voided group, and, without reference rows, the expected norm that makes *all* members suspects.

A random test of this found an older false violation. A weight limit of exactly 137 rows came out as 137.00000000000009, and counted as 138. Both sides now round it.

**Tests.** `tests/simulation/checker/test_suspects.py`. Its random jobs had that one violation on 150 seeds, and none on 210 after the rounding.

**Cost.** A few bytes per suspect in the log.
