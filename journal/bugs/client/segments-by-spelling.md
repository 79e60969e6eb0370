# Segments depended on how a file spells a value

**Found by** two independent model testers. `job evaluate --by is_foreign --value 1` had only the member that writes `1`, and `fedauc evaluate --by mcc` gave `742` and `0742` two results.

**Cause.** Members matched text against the listed values alone, and `fedauc evaluate` grouped by the raw text.

**Fix.** `SegmentMatcher` maps a cell through its feature. Members, `fedauc evaluate`, the request's check and the leader's comparison of results all use it. A local segment is named by its first spelling.

**Test.** `test_segment_has_every_spelling_of_its_value`, `test_spellings_of_one_value_have_one_segment`.
