# Smaller faults of evaluations and consent

Independent model testers listed these as leads.

| Symptom | Fix | Test |
|---|---|---|
| If two members missed a refinement, its result replaced the one that had their rows | The previous count is committed | `test_refinement_that_lacks_members_does_not_replace_the_previous_count` |
| `get_job_report` of a finished evaluation listed each member as `pending` | It has the result's statuses | `test_result_equals_that_of_the_pooled_new_rows` |
| A segment value with a lone surrogate raised `UnicodeEncodeError` | It is a `RequestError` | `test_requests_without_a_result_change_no_model` |
| Own scores near 1e300 raised `LinAlgError` in `compare` | Their ranks are measured | `test_own_scores_beyond_float32_have_the_auc_of_their_order` |
| `fedauc allow --model` as root created a directory that the service could not write | New entries get their parent's owner | `test_consent_that_root_adds_belongs_to_the_owner_of_the_directory` |

**Cost.** One member can keep an evaluation at its coarser count, whose error is stated.

Two more leads repeat, and break no promise: a `Predictor` cannot be pickled, and rules cannot be scored with `NUMBA_DISABLE_JIT=1`.
