# A worker host of another release is missing from the status

**Found by** an independent model tester. 0.3.0 has the same code.

**Symptom.** After an upgrade, one host still ran 0.3.0. Its replica refused it and logged the reason, but `fedauc status`
had no row for it. `fedauc_worker_host_up` had no series for it, so the alert could not fire.

**Cause.** `HostPool.list_statuses` needs a `description`, which `_handle_hello` sets after it checks the release.

**Fix.** It sets the description before that check.

**Test.** `test_host_of_another_release_is_refused`, which asserted the empty list before.
