# A key allowlist in the log

## Problem

Release 0.4.0 revoked by serial and by *cutoff*: all certificates of a name that were issued before a time. Every party kept a
growing set of serials, and the sets merged outside the log. Twelve known cases remained, seven of which lost a confirmed
revocation or its effect. They had two causes. A clock ordered an offline `enroll` against a revocation. And merged sets have no order,
so two operators could revoke each other, and a confirmation could precede the write of a file.

## Decision

The log holds an entry per name. A key's first certificate lists the tokens of the name's earlier keys and revocations, and is admitted
only if it lists every revocation and the current key. [docs/operators/certificates.md](../../docs/operators/certificates.md) has the rules.
Replicas are not in the allowlist, because a replica must judge its peers before it has a log. Their generation names their keys.

| Option | Result |
|---|---|
| Patch the cutoffs further | Rejected. Each earlier patch had produced a false result on its other side |
| One token per name, swapped by each certificate and each revocation | The starting design. Its model delivered each revocation at once. With a late one it is unsafe: R1 is recorded but unconfirmed, key K lists R1, another operator's R2 is confirmed, and `job submit` delivers R1. The token is R1 again, and K returns |
| **Keep every revocation's token, and require all of them** | Chosen. Order and repetition do not matter, so `job submit` and a restore can send all of the roster's revocations again. A certificate grows by about 20 bytes per token, so a name is limited to 1,000 |
| A token per certificate | Rejected. Each renewal would need a log entry, and a renewal from an outdated roster would be refused |
| **A token per key, which is its digest** | Chosen. A renewal copies its predecessor's list, so it cannot undo a revocation that the authority does not know |
| Log each name's first key | Rejected. It adds an entry per member at the first start, and would lock out one of two valid keys that a name has from 0.4.0. The cost is the declaration below |
| Void an entry at its application if its author is revoked | Not needed. The leader checks the author against all entries of its log, committed or not, and appends without an `await` in between |
| No copy outside the log | The first implementation. A restarted replica would have admitted revoked keys until it had a quorum, which was a fixed bug. `allowlist-1.json` is now a cache for that time |
| Refuse all members until the log is applied | Rejected without a measurement: every member would repeat TLS handshakes throughout an outage. Only worker hosts are refused, because they get the helper's secrets without a request to the leader |
| A certificate extension with a private OID | Not tried. The fields are in a URI with a host, which Go 1.26.3 verifies under `dashboard-ca.pem`. It refuses 0.4.0's `urn:` name, and accepts the renewal of that certificate |

`revoke` now uses the authority's key, as `enroll` did. That removed the special cases for an `admin` that revokes itself.
`Cluster.list_serials` returns one integer that encodes a revocation, so the documented call of 0.4.0 still works.

A renewal of an older certificate copies its issue time and serial. `pki/compatibility.py` applies the stored serials and cutoffs to those.

## Evidence

- `tests/coordinator/peers/test_key_history.py` runs 30 histories of 41 steps on the real authority, `OperatorApi`, `Coordinator` and `Ingest`, with outdated rosters,
  clock errors of up to 9 hours, delayed requests and failovers over an in-memory log. Another 1,500 seeds passed once. The histories detect all 12 mutations.
- `tests/upgrade/test_revocations.py` renews, replaces and revokes certificates of all four releases, and checks 0.4.0's four stored revocations.
- `enroll --roster` of 3,000 members did not change: 15.2-16.6 CPU seconds before and 15.0-16.3 after, in three alternating runs on a loaded machine.

## Keys that one side has forgotten

Two cases remained. A restore from a copy admitted a replaced key, because the roster sent only its revocations again. And an authority
whose roster lacked a revoked key took that key's old signing request for a new key, because the log never has a name's first key.

The roster now sends its whole allowlist as changes: revocations, retired keys and each name's current key. The retired keys include
every revoked key that it has certified, so the log also remembers a first key for a later, outdated roster. After a forced generation
without an archive, the roster assumes that each later key has connected, because it learns of a connection only at its next contact.

That does not cover another operator's revocation, which names no key. A signing request has no proof of its age, so the options were these.

| Option | Result |
|---|---|
| Log each first key when it connects | Rejected without a measurement. Each change copies the list and sends it to every worker, so 10,000 members' first start would be quadratic. It also misses a key that never connected |
| A request must list the name's revocations | Closes every case. Rejected, because every request after a revocation would need a second exchange, and 0.4.0's procedure would fail |
| **Refuse a request if the name is revoked and the roster lacks its first key, unless `--new-key` declares it** | Chosen. A current roster never needs the option |

One case stays, and is in docs/reference/known-issues.md: a later key that never connected, and that no roster has reported. No file tells its request from a new one.
`tests/pki/test_allowlist.py` checks on 200 random histories that the changes restore every refusal from any earlier list. Both expected failures are now
in `tests/deployment/test_key_selection.py`, with their names.

## Former known issues

| Test | Outcome |
|---|---|
| `restore_keeps_another_operators_last_revocation` | Fixed with an archive: `coordinator/test_admission.py`. Without one it is impossible, because no surviving disk has the revocation |
| `offline_enrollment_replaces_a_key_that_another_operator_has_just_revoked` | Replacing the key is impossible: the offline authority has the same files with and without the revocation, and an ordinary renewal must keep the key. The revocation now holds, and the next `enroll` with the cluster replaces the key: `cli/test_enroll.py` |
| `revocation_with_a_wrong_clock_and_a_stale_roster_keeps_the_order` (2), `enrollment_follows_a_revocation_after_a_fast_clock_is_corrected` | Fixed: `cli/test_revoke.py`. The last `enroll` needs the cluster, because another directory made the revocation |
| `one_of_two_operators_stays_valid_across_a_failover`, `confirmed_revocation_of_the_calling_operator_is_in_the_file` | Fixed: `coordinator/test_admission.py` |
| `restore_with_an_outdated_roster_and_a_slow_clock_revokes_the_old_machine`, `restore_with_an_outdated_roster_is_valid_after_one_with_a_fast_clock` | Fixed by generations, in one test of `deployment/test_replica_keys.py` |
| `revocation_covers_a_key_change_that_follows_one_with_a_fast_clock`, `renewal_with_an_outdated_roster_keeps_the_earlier_certificate_of_its_key` | Fixed, in the same file. Only the authority can now remove a replica |
| `old_machine_confirms_no_revocation_before_the_operator_reaches_its_replacement` | Fixed, in the same file: the only replica cannot be removed |

## Other removed tests

| File | Outcome |
|---|---|
| `pki/test_cutoffs.py` | Reading cutoffs is in `pki/test_compatibility.py`. Nothing writes one |
| `pki/test_revocation_list.py`, `deployment/test_stored_revocations.py`, `coordinator/test_revocation_exchange.py`, `test_revocation_storage.py`; the cases on reports and growing lists in `client/test_connection.py`, `coordinator/test_peers.py` and `transport/test_revocation.py` | Removed with the writes, locks and exchange of lists |
| `coordinator/test_mutual_revocation.py` | In `coordinator/test_interrupted_uploads.py` |
| `cli/test_revocation_fetch.py`, `test_learned_revocations.py`, `test_enroll_fetch_limits.py` | In `cli/test_enroll.py`, except the cases on a minority's report and on revoking the only replica, which no longer exist |
| `cli/test_revocation_order.py`, and the cases of `cli/test_revoke.py` on unlisted serials | In the random histories and `cli/test_revoke.py` |
| `deployment/test_outdated_roster.py`, `coordinator/test_host_revocation.py`, and other files' cases on revoked replicas | In `deployment/test_replica_keys.py`, except those on the values of cutoffs |

`test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control` failed after this change, which shortened two messages. Without flow control, 4 of 10 seeds
had an election before it and 2 of 10 after it; with flow control, none of 6 had one in either version. The test now searches for a seed with an election, and requires
none with flow control on both that seed and its original one.
