# A wrong clock hid a replica's later certificates

- **Found by** an independent model tester, with libfaketime on real replicas.
- **Symptom.** One replica's clock was two years ahead for 8 s. Its certificate was then renewed, but all three replicas kept warning of the old expiry in `fedauc status`. Without the jump, the warning ended.
- **Cause.** Replicas exchange the certificates that they have seen, and keep the one with the later wall time. A contact from the future therefore won until that time, also across restarts. The same rule covers operators and worker hosts.
- **Fix.** Before each exchange, a replica dates every such contact no later than its own clock.
- **Rejected without a run.** Ignoring contacts from the future. A replica whose clock is always a minute ahead would then never be heard.
- **Cost.** One pass over the contacts that are not members', every 5 s.
- **Test.** `test_replicas_learn_of_a_renewal_after_wrong_clocks`. Without the fix, 17 of its 20 seeds fail. With it, 2,000 seeds passed.
