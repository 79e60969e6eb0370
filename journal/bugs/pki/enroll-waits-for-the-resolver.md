# An offline renewal waits for the resolver

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
With five replicas and a resolver that fails after 10 s, a renewal took 30.9 s instead of 1.0 s.
The manual states a limit of 2 s for the fetch.

**Cause.** The process waits for uvloop's `getaddrinfo` threads, which the timeout does not cancel.

**Fix.** `DaemonResolverLoop` resolves names in daemon threads. `Cluster` uses it too, because `status` had the same delay.

**Cost.** One thread for each lookup of a host name. `AsyncCluster` uses its caller's loop and resolver.

**Test.** `test_command_exits_while_the_resolver_is_blocked` in `tests/cli/test_revocation_fetch.py`.
