# The versions of another deployment stopped a healthy cluster

- **Found by:** an independent model tester of the fix for [lost versions](../../decisions/witnesses-of-a-loss.md).
- **Symptom:** an operator copied the directory of a new deployment over that of an earlier one. Its first submission stopped the new
  cluster, which then needed a recovery of all replicas.
- **Cause:** `seen-versions-1.json` survived the copy and named only a history, whose ID is empty in every cluster that was never restored.
- **Fix:** the file also names its cluster, and a client ignores that of another one.
- **Test:** `test_operator_that_has_seen_a_lost_version_stops_the_cluster`.
