# The archive used the proxy although `NO_PROXY` listed its network

- **Found by:** an independent model tester of the fix in [s3-clients-disagree.md](s3-clients-disagree.md).
- **Symptom:** With `HTTPS_PROXY` set and a CIDR network or a `*` entry in `NO_PROXY`, the archive, Delta logs and
  tables sent their requests for an excluded store to the proxy. In 0.5.0, all three connected directly.
- **Cause:** The shared rule uses Python's `proxy_bypass`, which matches only names. The archive's library had its own
  rule, with networks.
- **Fix:** `find_environment_proxy` also matches networks and a `*` entry. A member's connections to replicas use the
  same rule. `ALL_PROXY`, which only the archive and Delta logs read, has an upgrade step: it often names a SOCKS proxy,
  which the shared rule refuses.
- **Test:** `test_no_proxy_may_list_networks_and_a_wildcard` in `tests/test_proxy_variables.py`.
