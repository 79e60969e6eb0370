# An unwritable revocation list was reported as a silent leader

- **Found by** an independent model tester. One follower could not write `revocations.json`, and the other was down.
  With a revoked member in the roster, `job submit` failed with `no leader answered within 30 s (replica 0: no response; ...)`.
- **Cause:** The leader reports the missing majority after 4.5 s. The client repeats the request, and resets that reason to `no response`.
- **Fix:** The error keeps the previous attempt's reason. The submission still fails until a majority has written the file.
- **Test:** `tests/client/operator/test_connection.py`.
