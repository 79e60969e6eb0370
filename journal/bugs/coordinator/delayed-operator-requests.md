# A delayed copy of a request had a second outcome

**Found by** independent model testers of client histories and of operator procedures.

**Symptom.** `job submit` exited with "job 1 is running". After that job was cancelled, the network delivered an earlier
copy of the request, and its job ran and was promoted. A `promote` that had timed out replaced a later, confirmed one.
The property test showed the same for an enrollment, and for the cancellation of a job that did not exist yet.

**Cause.** The leader judged each copy against the state at its arrival, and only a success left a record.

**Fix.** The client reads the leader's applied index, and sends it with every change (`ConditionalRequest`). If the roster,
the jobs or the promotion have changed since, the leader answers `stale`, and only a live client reads and sends again.
A lock spans the check and the commit. Remembering refused attempts was rejected: that memory ends with the leader's term.
A revocation is monotonic, so it needs no condition. After a timeout, the error says that the outcome is unknown.

**Test.** `tests/coordinator/api/test_operator_api.py` delivers every earlier request again after each of 30 random ones.

**Cost.** One more linearizable read per change; not measured. A client of 0.3.0 sends no index, but is refused for its protocol version.

**An independent model tester's check of this fix.** A `job submit` that waited on a cut link undid a later `enroll`, and a
job ran with the old ceilings. The client read `roster.json` once, and renewed only the index. It now reads the roster after each
read of the index (`test_delayed_roster_does_not_undo_a_later_enrollment`). Ignoring a member's earlier serials at the leader was
rejected, because the delayed roster may never have been published. The cost is one more read of that file per stale answer.
