# A request's timeout did not name the unreachable archive

- **Found by** a model developer, on three real replicas whose archive was renamed.
- **Symptom.** `job list`, `members`, `export` and `audit` failed after 30 s with "replica 0: no response", although that leader ran and knew the store's error.
- **Cause.** The client reported a replica's status only if it did not serve as the leader. A leader whose reads wait still serves.
- **Fix.** The client already polls the status of a leader that holds its request. The error now has that status's detail.
- **Result.** Those commands and `revoke` report "reads wait for the archive", with the store's error.
- **Cost.** None.
- **Test.** `test_timeout_names_what_the_leader_waits_for`.
