# A follower that could not reach the archive was ready

- **Found by:** an independent model tester.
- **Symptom:** a rolling restart with wrong credentials passed `/readyz` on both followers, and the leader's restart then stopped the cluster.
- **Cause:** a follower never sent a request to the archive.
- **Fix:** it asks for one object when it starts to follow, and then every 10 s. It is ready only while that succeeds, and
  `fedauc_archive_failing` shows its error. The request only reads, so a store that refuses only writes is not noticed before an election.
- **Cost:** about 8,600 requests per follower and day.
- **Test:** `test_follower_reports_that_it_has_lost_the_archive`.
