# A restore undid revocations, and `revoke` reported the wrong outcome

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A restore undid later revocations. Repeating them, as documented, revoked the new replicas | Only the log held them, and `revoke` covers a name's current certificates | The restored replica gets a new certificate and `revocations.json`, the leader commits what its log lacks, and `job submit` repeats the roster's revocations. `revoke` must leave a majority |
| With an older `roster.json`, `revoke` missed a renewed certificate, and `job submit` dropped a member | The command used only local serials, and the leader enrolled a revoked serial | It adds the member's serials from the log, or the serial that the replica presents. The leader ignores a revoked enrollment |
| Revoking `admin` always reported a failure | The connection closed before the response | The response goes first. For a repetition, the refusal is the confirmation |

An older roster still missed other certificates, until [cutoffs](revocation-missed-unseen-certificates.md) replaced the serial that a replica presents.

**Tests.** `tests/cli/test_revoke.py`, `tests/deployment/test_manual_procedures.py`.

The original script in which a revoked replica leads alone now stops early, because that replica knows its revocation. An adapted copy passes with
its `revocations.json` kept and deleted, and fails on 0.3.0.

**Cost.** Two new request types, and one more request per submission once anything is revoked. The state keeps every member serial.
