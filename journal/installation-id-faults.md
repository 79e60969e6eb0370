# Installation IDs stop intact replicas, and miss some old machines (open)

**Found by** an independent model tester, with real processes.

## Intact replicas count as lost

In both cases, a serving cluster of five waits for `fedauc recover`. It continued before installation IDs.

- Three replicas lose power during their first start's metadata write. The only peer that stored their IDs is down while
  the cluster forms, and then returns. **Cause:** `add_installation_id` delays messages only for a log with trusted entries.
- One backup is restored twice, and two replicas restart. A machine of the first restore boots before its replacement has revoked it.
  **Cause:** it carries that restore's IDs of all replicas, and `_merge_incarnations` accepts them from any history.

## Old machines count as intact

Each case loses confirmed versions, as in 0.3.0, and needs an unrevoked old machine.

- The old machine still runs the process that followed `recover`. **Cause:** `_trusts_disk` outlasts the pending override.
- The installed directory was copied after a first start without a quorum. **Cause:** it has `is_installation_pending`, so it draws no ID.
- The old machine ran beside the new one. **Cause:** while lost, it adopts the new one's ID, and then recovers.

**Test.** `tests/known_issues/test_installation_ids.py` shows all but the last case.
