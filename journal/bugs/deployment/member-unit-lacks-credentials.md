# The member's unit could not get S3 credentials

- **Found by:** an independent model tester.
- **Symptom:** A member with a source in S3 failed under systemd with `AWS_ACCESS_KEY_ID is not set`.
- **Cause:** Only the coordinator's unit had an `EnvironmentFile`.
- **Fix:** The unit reads `/etc/fedauc/member.env`.
- **Test:** `tests/deployment/test_units.py`.
- **Cost:** None.
