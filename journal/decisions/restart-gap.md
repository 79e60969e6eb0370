# The commit gap after a majority restarts

**Problem.** After a 1 s kill of a majority or of all replicas, 1,000 members saw no commit for 6.5-8 s,
about 4 s of it after the new leader served. A leader failure alone is fast, because members hold standby
connections. Here they have lost them.

**Causes.**

1. `ml_dtypes` 0.7 takes 0.5-1.0 s to import with NumPy 2.4, in `PyUFunc_AddLoop`. 0.5.4 takes 4 ms, and its
   casts are 2-5 times faster. We had not suspected this.
2. The workers' fork server began its imports only after the replica had finished its own, so the cost
   was paid twice in a row. It now starts first.
3. The reconnect backoff doubled, and reached 2 s before the workers listened. It now grows by 20%.
4. A new leader waited for stragglers as long again as the quorum had taken, reconnection included. It now
   waits `straggler_timeout_seconds`.
5. A handshake costs each side about 3 ms of CPU time, 60% of it in OpenSSL 3.0's `libcrypto`. Not fixed.

**Method.** 1,000 members, 8-core virtual machines, one run per cell, not alternated. On separate machines
(three replicas with 7 workers, three member machines, `distributed_job.py faults`), the faults alternate
between all replicas and a majority. On one machine (`fedauc simulate`), each fault kills all replicas.

| Gap in s, with the 1 s outage | Separate machines | One machine |
|---|---|---|
| Before | 3.7, 7.3, 6.8, 7.0 | 10.4, 8.8, 10.0 |
| Only 1 | 5.0, 4.9, 4.8, 2.5 | 8.9, 8.3, 9.5 |
| Only 2 | 5.4, 3.6, 5.1, 5.1 | 10.3, 10.5, 10.0 |
| Only 3 | 5.8, 3.9, 7.5, 3.7 | 9.5, 8.3, 9.0 |
| Only 4 | 6.3, 3.8, 6.7, 7.2 | Not measured |
| 1, 2 and 3 | Not measured | 8.2, 8.0, 8.0 |
| All four | **3.7, 2.5, 3.7, 2.5** | 7.1, 7.5, 8.0 |

The gaps on separate machines fall into two groups. The short ones are probably faults after which a
surviving replica led, with its connections intact; we did not record the leaders. Both majority faults of
the last row may be of that kind, so take 3.7 s as the result. With so few trials, only changes 1 and 2
show a clear gain alone.

On one machine the gap remains long, because its 8 cores run both sides of all 3,000 handshakes, about 520 a
second. Making restarted followers listen later would hide that, but would help only simulations and would
delay the standby connections. [transport.md](transport.md) shows that another key type does not help.
