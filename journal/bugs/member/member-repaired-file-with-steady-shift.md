# A repaired file stayed faulty at a member with a steady shift

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester. A member whose amounts are always 8 times the table's exported cents once, and
still declined after the repair.

**Cause.** Any gross shift of the same kind and column counted as the stored fault.

**Fix.** A fault stores the shift's direction and size per class, and applies while at least half of it remains. Any
other shift is compared with the baselines.

**Test.** `tests/member/test_baselines.py`.

**Cost.** One more field per fault in history format 3. Time not measured.
