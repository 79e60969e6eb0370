# The report stated a margin for a job whose sums the reference did not limit

- **Found by** a model that reviewed the known issues, from the code.
- **Symptom.** If three quarters of the members use inputs that are constant in the reference rows, screening stops limiting the sum by the reference. No attack was measured
  in that state, but `job report` gave the usual figures. A later sentence said that such a job is not covered, without saying whether this was one.
- **Cause.** Only the leader's screening state had the flag, and the boosting stage discards that state.
- **Fix.** Each version's snapshot has `has_uncovered_majority`. The report then states no margin, with that reason.
- **Left.** Versions of earlier releases lack the field, so their reports are unchanged.
- **Test.** `test_no_margin_is_stated_if_members_use_an_input_that_the_reference_lacks`.
