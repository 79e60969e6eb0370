# A path that dropped full-size packets stopped a job for good

- **Found by:** an independent model tester, with a proxy that stops each connection at its first burst of over 1,400 bytes.
- **Symptom:** with that fault between the members and the leader, in either direction, no version committed and no election began, in
  six of six runs of 60 to 150 s. The same happened on the path to the leader's worker host. With 1,300 bytes, handshakes failed too, and the leader handed over in 3 s.
- **Cause:** a member replaced each stalled connection at once. So the leader never saw a stall for as long as a handover needs, and a
  host's connection was replaced before the member fell back to the replica.
- **Fix:** after two consecutive connections that stall within 9 s, a member waits 9 s before it dials again, and doubles that up to 60 s.
  The wait ends if the connection resumes. In one run of each of the three cases, commits resumed after 11 to 12 s.
- **Rejected:** the server could distrust a member's new connection, but that one usually reaches another worker process. Handing over
  whenever a job has long had no version would cause elections while members read their files.
- **What remains:** the handover takes about 12 s instead of 6 s. Members of 0.5.0 still dial at once: with four of them, nothing committed for 70 s. `tests/known_issues/test_dropped_packets.py`
  shows that. No fix in the replicas has been tried.
- **Tests:** `test_stall_lasts_if_each_new_connection_stalls_too` in `tests/transport/test_network_faults.py`.
- **Cost:** after a path has broken two new connections in a row, a member returns up to 60 s after its repair.
