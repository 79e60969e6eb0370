# A restore undid a confirmed `Cluster.revoke`

**Found by** an independent model tester. The revoked member trained in the first job after the restore.

**Cause.** `enroll` copies the operator's `revocations.json` to the new replicas, but no client wrote that file.

**Fix.** An operator's client merges each serial that it revokes, or that a majority reports, into the file. If the file
is unwritable, it logs a warning. Still open: another operator's revocation is lost if the authority's directory has not
contacted the cluster since, because neither it nor the backup holds the serial.

**Test.** `tests/cli/test_revoke.py`; the open case is in `tests/known_issues/test_certificates.py`.

**Cost.** One synced write per change of the list. Not measured.
