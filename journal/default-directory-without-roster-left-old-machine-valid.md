# Without a roster or `--output`, a new replica key leaves the old machine valid (open)

**Found by** an independent model tester, in 3 of 3 runs. Without `roster.json`, `enroll 1 --role replica` wrote a complete
directory with a new key. After its start, the cluster still admitted the old machine.

**Cause.** The cutoff depends on `--output`, and not on whether `enroll` generated the key.

**Test.** `test_new_key_in_the_default_directory_revokes_the_old_machine_without_a_roster` in `tests/known_issues/test_repeated_enrollments.py`.
