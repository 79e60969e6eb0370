# `enroll --output` certified an unrelated key

- **Found by:** an independent model tester.
- **Symptom:** a lone `key.pem` of another program became the member's key, or caused a traceback.
- **Cause:** any lone key counted as that of an interrupted command.
- **Fix:** it must be a P-256 key that only its owner can access.
- **Test:** `tests/deployment/test_enrollment_faults.py`.
- **Cost:** another program's lone P-256 key with mode 0600 is still adopted: it equals an interrupted command's file.
