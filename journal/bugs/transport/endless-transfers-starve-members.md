# Eight members with endless transfers starved all others of their worker

- **Found by** a model developer, on virtual links, while checking the documented limit that nothing stops real traffic.
- **Symptom.** Members that obey their credit, but always have another message, did not merely take a share of the link. With eight at one worker, no round ended.
  Repeated requests for the model did the same to the outbound direction. The limit of 16 messages per model does not help, because it belongs to a connection.
- **Cause.** Eight transfers at the front of a queue take turns, and each kept its slot for as long as it had bytes.
- **Fix.** Each member name has a quantum per pass through the queue: twice the round's update inbound, and twice the longest message that was sent to it outbound.
  After that, its transfers enter at the end. Nothing is refused or disconnected, so an honest member that exceeds it only changes its position.
- **Wrong guess.** At first only the newest transfer at the end renewed the quantum. A member with several connections would then have got one slice per pass.
- **Cost.** Without such members, the five times below are unchanged.
- **Open.** A flood still costs up to three quarters more time. Bytes outside the credit, such as short messages or packets that are no part of a connection,
  reach the link before any program sees them (`tests/known_issues/test_slow_links.py`). The flood was not repeated on real processes.
- **Test.** `tests/transport/test_flow_control.py`.

Seconds of a collection with 5% of such members, before and after, one run each. A dash means that it had not ended after twelve times the link's minimum.

| Mbit/s | Members | Workers | No flood | Uploads of 4 MiB | Uploads of 100 kB | Downloads of the model |
|---|---|---|---|---|---|---|
| 200 | 200 | 1 | 0.96 | -, 1.29 | 1.22, 1.22 | -, 1.01 |
| 200 | 200 | 7 | 0.97 | 1.62, 1.36 | 1.42, 1.28 | 1.04, 1.02 |
| 20 | 200 | 1 | 9.0 | -, 10.6 | -, 10.6 | -, 9.3 |
| 20 | 200 | 7 | 9.4 | 14.6, 12.1 | 14.7, 12.2 | 9.8, 9.8 |
| 1,000 | 300 | 2 | 0.37 | -, 0.65 | 0.46, 0.46 | 0.48, 0.41 |

**Independent check.** No median of `benchmarks.speed.link_utilization` changed by over 0.01 s. With 300 members on 5 Mbit/s, two simulated jobs had the same round and failover times as before.
Real processes on 20 Mbit/s took 8.4 s for a round, against 8.8 s, in one run each and without an election.
