# `fedauc member --check` could write its rows to a core dump

- **Found by** an independent model tester, by reading.
- **Cause.** Only `run_service` disabled core dumps, and the check does not use it.
- **Fix.** The command disables them before it reads anything.
- **Test.** `test_member_check_disables_core_dumps_before_it_reads_anything`.
- **Cost.** None.
