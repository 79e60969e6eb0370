# `recover` elected an empty or stale log

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** two independent model testers. Two recovered empty replicas elected each other beside a running intact
one. With five replicas, two recovered empty ones completed a quorum for a stale log while the newest was stopped for
its own `recover`. The replica with the last copy then told the operator to move it away. By reading, `recover` also
dropped unreadable entries that headers recorded as committed, without naming them.

**Cause.** `recover` made any log a fully trusted voter, and a refused vote did not say why it was refused.

**Fix.** Vote responses carry the voter's last position. A recovering replica stores the newest one that it hears, and
its own last committed position if it detects a loss. After `recover`, and until it has caught up, it supports only a
log that reaches that position, and only after it has heard all peers or a recovered majority with a log
(`replication/override.py`). `--discard-through INDEX` is the only way to give up such entries.

**Limit.** A log that no member of the chosen majority has ever heard of cannot be protected: the same messages arrive
when that machine is destroyed, and `recover` exists for that case. So the manual's first step starts every surviving
replica. If such a log returns, it keeps its entries, and the error names them and how to restore them.

**Tests.** `tests/replication/test_override.py`. The workload `recover` loses a committed entry in 24 of 500 schedules
on the replication package of 0.3.0.

**Cost.** With a replica missing, the first election after `recover` waits 5 s. A majority of empty logs waits for
all replicas.
