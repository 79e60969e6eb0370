# A browser trusts `ca.pem` for any host

- **Found by:** a model's review of the manual's limits.
- **Symptom:** a browser that trusts `ca.pem` for the dashboard accepts a certificate that the authority's key signs for any host.
- **Cause:** the authority has no name constraints.
- **Fix:** browsers import `dashboard-ca.pem`, a second root certificate of the same key. Its name constraints permit the replicas' hosts, and
  its usage only server authentication. Existing replica certificates verify against it. Checked with OpenSSL and `curl`, not with a browser.
- **Rejected:** constraints in `ca.pem`. The transport would refuse a replica at a new host name. So that file can still sign for any host.
- **Cost:** an earlier deployment gets the file at a replica's next enrollment. A new host name needs a new import.
- **Test:** `tests/pki/test_dashboard_root.py`.
