# One replica of an earlier release failed operator commands

**Found by** an independent model tester. With four of five replicas upgraded and ready, 25 of 30 commands exited with
"the replica uses protocol 3 and the client uses protocol 4".

**Cause.** One replica's `ProtocolVersionError` ended the attempts at all replicas, if it preceded the leader's answer.

**Fix.** As for rejected credentials, the error ends a request only once a majority has given one.

**Test.** `tests/client/operator/test_connection.py`.

**Cost.** If only a minority is reachable and has another protocol, the error comes after the timeout, by replica.
