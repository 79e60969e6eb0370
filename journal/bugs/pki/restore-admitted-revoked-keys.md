# A revoked operator acted during a restore from a copy

- **Found by:** two independent model testers.
- **Symptom:** an operator that was revoked after the copy repeated a promotion during `reconfigure --force`. It committed one entry
  before the repeated revocation, and the command exited with 0.
- **Cause:** the command sent the roster's revocations only after the restored cluster had a serving leader.
- **Fix:** the command sends them to each voter before it signs the generation, and each stores them durably. A replica applies them from
  its start, and a leader commits the missing ones before it serves. The serials of `revocations.json` now take the same path, which
  replaces their own. Keys are marked as replaced only when a generation is really signed, and no longer by a repeated command.
- **Rejected:** the signed record cannot carry them, because members of 0.5.0 decode it and it has 64 KiB. A leader that serves only the
  authority until the command returns would stay closed after an interrupted command.
- **Cost:** one request and one fsync per voter in a forced generation.
- **Tests:** `test_restored_leader_never_admits_a_key_that_its_log_does_not_revoke`, and
  `test_running_members_train_on_the_history_of_a_copy`, which now interrupts the command after the signature.
