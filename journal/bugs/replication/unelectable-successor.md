# A successor without a majority caused endless elections

**Found by.** An independent model tester, checking the [indirect handover](../coordinator/missing-handover.md) of da542ba.

**Symptom.** Of five replicas, B reached only P, and most members reached only B. The other four held about 20 elections in 50 s.
With a member delay of 1 s, commits stopped for over 40 s; before da542ba they continued. Also, a one-way cut from the
leader to B delayed a possible handover by over 30 s.

**Cause.** Hearing a replica counted as evidence that it could lead. P forwarded B's report, so all four were impaired.
Each leader resigned to P, and P to B, which had two of five votes. The one-way cut was the same mistake: the leader heard B, so
it did not look for an intermediate leader. The direct handover had the mistake before da542ba.

**Fix.** While a replica is impaired, the replicas near it exchange probes (replication/consensus/connectivity.py). A replica is electable if
its two-way links form a quorum under the recovery rule, without blocked disks. A leader resigns only to an electable replica.
Probes change no term, crash vector or log.

**Rejected without a trial.** A backoff after a failed handover only slows the elections. Pre-vote responses show the links only of
a replica that has no leader, so they do not cover the intermediate leader.

**Tests.** tests/replication/consensus/test_handover.py; 21 of its 85 cases fail without the fix. Its property, over 600 random
partitions with fixed impairments:

| Partitions with | Before da542ba | da542ba | Probes |
|---|---|---|---|
| Elections later than 5 s after the impairment | 9 | 21 | 0 |
| A second without a commit after that | 14 | 26 | 5 |
| A healthy, electable replica that does not lead | 40 | 27 | 2 |

No partition is worse than before da542ba. The remaining ones are the first open issue below. With real processes, the longest
gap under the one-way cut was 9.0 s (one run).

**Probes alone were not enough.** The forwarded report still impaired all four replicas, one after another. The tester's case then had
2 elections and a gap of 11.5 s. P now forwards only the reports of a replica to which it could hand over
(tests/coordinator/monitoring/test_health.py). The case then had no election, and 42 versions as before da542ba (one run).

**Cost.** A new message type. While a replica is impaired, each replica sends each peer about ten small probes per second on each of two connections.
A direct handover waits for a few ticks of probes, and an indirect one for two election timeouts.

**Open** (tests/known_issues/test_partial_partitions.py).

- If only replicas with outdated logs have two-way links to a majority, no leader is elected, as in Raft. The property test found it;
  it needs no impairment, and predates da542ba. A fix needs replication without a leader.
- A replica that restarts without a link to the leader has no committed roster, so it reports no members and is never chosen.
  A fix needs reports that identify members without the roster's indexes. It was not attempted.

**Also open: a flapping link.** An independent model tester took the successor's only link down for 2 s of every 6 s. With three replicas,
26 and 37 versions committed in 80 s, with gaps of up to 20 s, against 69 with 0.3.0; with five, 18 against 67 before the indirect handover. That handover has no
backoff. It stays, because without it a job can wait for ever. Untried: a backoff after each short term
(tests/known_issues/test_handover_stalls.py).
