# `promote` names a version that it did not replace

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** Two concurrent commands promoted versions 1 and 2, and both printed "in place of version 4".

**Cause.** `cli/promote.py` reads the promoted version in an earlier request.

**Fix.** The leader returns the version that the promotion replaced. After a lost response, the command names none.

**Test.** `tests/coordinator/api/test_operator_api.py`.
