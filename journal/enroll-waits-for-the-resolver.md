# An offline renewal waits for the resolver (open)

**Found by** an independent model tester, in 2 of 2 runs.
With five replicas and a resolver that fails after 10 s, a renewal took 30.9 s instead of 1.0 s.
The manual states a limit of 2 s for the fetch.

**Cause.** Probably, the process waits for uvloop's `getaddrinfo` threads, which the timeout does not cancel.

**Fix to try.** Resolve names in daemon threads.

**Test.** None, because it would measure time.
