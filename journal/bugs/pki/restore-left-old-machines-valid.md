# Old machines that booted after a restore lost confirmed versions

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** After the manual's restore, the old replicas 1 and 2 booted and dialed the new replica 0. With a partition
between it and the new 1 and 2, both sides had a leader in one term. Confirmed versions and a confirmed rollback were lost.
Without the partition, two processes of one ID outbid each other's incarnation, and no leader lasted.

**Cause.** The restore issued new keys and revoked none, so two machines could vote under one ID.

**Fix.** `enroll` adds the other keys of a replica's ID to that directory's `revocations.json`. The replica delivers the
list to its peers when it starts. A directory that never starts revokes nothing, nor does copying its key and certificate alone.

**Rejected.** A `revoke` step in the manual: it fails without a leader, and an operator can omit it. Revoking in the
roster at `enroll`: the next submission would stop a running replica whose new key is not installed yet.

**Test.** `test_replica_directory_revokes_exactly_the_other_keys_of_its_id`. `tests/deployment/test_manual_procedures.py`
now starts the old machines after each restore. The tester's three scripts pass.

**Cost.** A replaced machine cannot return with its old key. One log entry per restored replica; not measured.
