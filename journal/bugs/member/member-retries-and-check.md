# A member did not retry a computation, and `--check` failed on valid files

**Found by** independent model testers, mostly by reading. After one exception in `compute_update`, the member stayed
out for the whole job. Blocked reads could stop the writing of the model file. `--check` looked for the column `label`
after an upgrade, and validated withheld columns.

**Cause.** Only loading was retried. Reads and the model file shared the default executor. The check did not read the
consent.

**Fix.** The member joins the job again after 10 s. Reads have their own executor. The check uses the pinned label if no
replica reports one, and skips withheld columns.

**Test.** The last four tests of `tests/member/test_member_state.py`.

**Cost.** None.
