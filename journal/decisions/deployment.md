# Deployment

> Superseded in part by [A key allowlist in the log](key-allowlist.md).

## Who may connect

An allow list in the replicated log would make `enroll` depend on a running cluster, and would need a
special case for the first operator and the replicas. So any certificate of the authority is valid
until it expires or is revoked, and the roster only selects a job's members. The cost: `revoke` must
know every serial of a name, so `roster.json` records each certificate before it is written.

## Running the runbook

Three replicas and six members as separate processes on two cores:

| Drill | Result |
|---|---|
| Rolling restart during a job | Each replica was ready after 3-4 s, and the job continued |
| Revoke a replica, and start a replacement without a log, during a job | Ready after 4 s |
| The revoked replica returns | It stays in recovery |
| Restore from one backup, with `recover` on it and on one empty replica | All 450 versions; the next job finished |
| Copy a replica's directory during a job | `verify` passed (one try) |

The systemd units passed `systemd-analyze verify`, apart from the absent `/opt/fedauc`, but have not
run under systemd.

## A warm start against a cold start

The end-to-end test passed with a warm start that was useless at a realistic size. We split the
12-member `mixed` data (10 million rows) into even and odd rows as two days, trained on the first, and
then ran cold and warm jobs alternately on the second, on two cores. The target is the cold job's
final AUC minus 0.002. Seeds 1 to 3:

| | Rounds to target | Seconds to target | Final AUC |
|---|---|---|---|
| Cold, `768eb04` | 131, 128, 136 | 14.2, 18.3, 22.8 | 0.9157, 0.9158, 0.9176 |
| Warm at the full learning rate | never, 127, 144 | never, 19.3, 19.4 | 0.9132, 0.9166, 0.9160 |
| Cold, `31c89b3` | 88, 93, 107 | 15.0, 15.0, 16.5 | 0.9199, 0.9164, 0.9190 |
| Warm at 0.2 times the rate | 8, 7, 7 | 4.1, 3.4, 3.5 | 0.9219, 0.9226, 0.9222 |

At the full rate, the AUC fell from 0.91 to 0.67 before it rose again. Both pairs ran on working trees
with changes beyond the named commit.
