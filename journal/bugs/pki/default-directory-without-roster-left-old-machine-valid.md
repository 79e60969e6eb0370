# Without a roster or `--output`, a new replica key leaves the old machine valid

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. Without `roster.json`, `enroll 1 --role replica` wrote a complete
directory with a new key. After its start, the cluster still admitted the old machine.

**Cause.** The cutoff depends on `--output`, and not on whether `enroll` generated the key.

**Fix.** After `init`, each key that neither the roster nor the directory's certificate has gets a cutoff. The list is written before the certificate,
so a repetition of an interrupted command writes it too.

**Cost.** Without a roster, a renewal with `--request` into an empty directory [counts as a new key](renewal-revokes-its-own-key.md).

**Test.** `test_new_key_in_the_default_directory_revokes_the_old_machine_without_a_roster` in `tests/deployment/test_outdated_roster.py`.
