# A browser trusts `ca.pem` for any host (open)

- **Found by:** a model's review of the manual's limits.
- **Symptom:** a browser that trusts `ca.pem` for the dashboard accepts a certificate that the authority's key signs for any host.
- **Cause:** the authority has no name constraints.
- **Fix:** none was tried. Constraints would forbid moving a replica to another host name. Omitting that name from its certificate would keep
  the transport working, but no browser, Prometheus or `curl --cacert` could verify it. The next attempt is a separate,
  constrained authority for the dashboard.
- **Test:** an expected failure in `tests/known_issues/test_certificates.py`.
