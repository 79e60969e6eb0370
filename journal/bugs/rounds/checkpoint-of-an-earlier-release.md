# A checkpoint of 0.3.0 hid members' later certificates from `revoke`

**Found by** an independent model tester of the upgrade.

**Symptom.** After the upgrade, `revoke` with an older `roster.json` succeeded, but missed the member's renewed certificate. The member trained on.

**Cause.** The checkpoint's header held only the format of the log records, which had not changed. The state's new fields therefore
got their defaults, and every later checkpoint inherited them.

**Fix.** The header holds the release and a digest of the state's schema. Any other checkpoint is ignored, and the log is replayed.

**Test.** `test_checkpoint_of_release_0_3_0_is_ignored`. The tester's script passes.

**Cost.** One replay of the log at the first start after each upgrade.
