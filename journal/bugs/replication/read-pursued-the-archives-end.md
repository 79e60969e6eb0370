# During a job, a read needed about eight requests to a slow archive

- **Found by:** an independent model tester.
- **Symptom:** with 5 s per request, `job status` took about 40 s.
- **Cause:** a read searches the archive's end, to see whether another leader has written there. The search pursued the leader's own writes.
- **Fix:** if an object follows the commit index, the second request asks for the one after the leader's whole log. The read then waits until that log is archived.
- **Rejected:** asking only for that one. Every read would then wait for pending entries, also while the archive refuses writes.
- **Cost:** such a read waits for all of the leader's pending entries.
- **Test:** `test_read_needs_few_requests_while_the_leader_writes`. It replaces an expected failure whose leader had no log, and allows two requests instead of three.
  An independent model tester found it as strict. With SeaweedFS behind 2 s per request, a job's status took 4 to 6 s.
