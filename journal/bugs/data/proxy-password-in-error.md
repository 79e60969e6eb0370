# An S3 error showed the proxy's password

- **Found by:** an independent model tester.
- **Symptom:** With an unencoded `@` or `^` in the password, Arrow refused the proxy's URL and printed it.
- **Cause:** The URL went to the libraries as the user wrote it, and `remove_credentials` knew only the AWS keys.
- **Fix:** The account ends at the last `@`, and is percent-encoded once for all clients. Errors lose the password's plain, encoded and
  Basic forms. Two related paths are refused without an echo: an endpoint variable with an account, and a `proxy` key whose
  password has `#`, for which `urlsplit` repeated the password's start as an invalid port.
- **Test:** `test_password_of_any_characters_reaches_the_proxy_and_no_error` in `tests/test_proxy_variables.py`, and
  `tests/data/storage/test_s3_clients.py` for each use of a store.
- **Cost:** A very short password also replaces other text in an error.
