# Three S3 clients had three sets of settings

- **Found by:** an independent model tester.
- **Symptom:** With `AWS_ENDPOINT_URL_S3` set, the archive was written to that store and not to the URL's, and a Delta
  table took its log from one store and its files from another. `HTTP_PROXY` applied to Delta logs and the archive, but
  not to objects. Half a second of throttling failed `predict`, and status 429 was not retried. A bucket with Object
  Lock refused the archive. Errors of deltalake held colour codes.
- **Cause:** Each of Arrow, deltalake and obstore was configured where it was used, and the last two also read the
  environment.
- **Fix:** `S3Settings` resolves the endpoint, region, proxy, authority and credentials once, and each client gets
  explicit values. Each retries 6 times with one backoff. The proxy rule is that of a member's connections. The archive
  sends a SHA-256 with each PUT.
- **Rejected:** obstore for tables too, which would have left one library. A process that has used it hangs at its next
  request after a `fork` (killed after 8 s), and its paths refuse a key with `//`. Ignoring the proxy variables
  everywhere would have cut off archives that need them.
- **Test:** `tests/data/storage/test_s3_clients.py` runs each test on all four uses of a store.
- **Cost:** A store that is down is reported after about 3 s, and not 0.2 s. A member with `HTTPS_PROXY` must name an
  internal store in `NO_PROXY`.
