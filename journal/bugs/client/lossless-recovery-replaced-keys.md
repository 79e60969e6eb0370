# A recovery that lost nothing refused a running member's key

**Found by.** An independent model tester.

**Symptom.** A bank had not yet installed a directory from `enroll --output`. After `recover` and `reconfigure --force` with
intact logs, its current key was refused for good.

**Cause.** The command treated every enrolled key as connected whenever the base was a replica's log.

**Fix.** It does so exactly when the plan warns of a loss, which now includes an archive that the last generation did not write.

**Cost.** Old copies of most replicas' whole directories look like intact logs. After their recovery, a key whose replacement the
roster has not learned is admitted until its successor connects. That fault is outside the fault model, and the symptom was within it.

**Test.** `test_recovery_with_intact_logs_keeps_a_key_whose_successor_has_not_connected` in
tests/coordinator/procedures/test_change_checks.py.
