# A short warm start of a large job knew no merchant

**Cause.** A large job keeps its merchants only in its rules, and a warm start discards those. It also inherited the parent's lack of lookup weights, whatever its own length.
`job check` skipped the choice between weights and counts, so it showed weights that the job would omit.

**Fix.** Every submission and `job check` make the choice in `adapt_job_table`. A warm start that cannot count gets lookup weights, which start at 0, and the smaller bucket limit.
Its children keep them. `job check` takes the fraud ceilings from the roster that the submission would publish.

**Rejected.** A refusal would stop programs that set `rounds` for their daily warm starts. A cold start with so few rounds would lose the network too.

**Tests.** `test_warm_start_without_rules_gets_lookup_weights` and `test_check_shows_the_features_of_the_submitted_job`.
