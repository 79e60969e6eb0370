# The fault check of 0.6

An independent model tester recorded what clients sent and received while faults happened, on the unchanged programs as separate processes on one overloaded machine. Its checker imports nothing of fedauc,
replays the log by the manual's rules, and detected 14 of 14 falsified records. The code changed between the runs, and an error of the harness ended one run's faults of replicas early.

## What held

| Runs | Load and faults | Checked |
|---|---|---|
| Five of 3 to 9 minutes: 632 faults, 27,979 requests, 1,963 versions | Three models, eight members, three or five replicas, two at fault at once. Kills, pauses, partitions, 39 clock jumps, damaged logs, failed worker hosts, revocations, renewals, rollbacks, cancellations and erasures | No version is lost, changed or skipped. Replies have one order in real time. An update counts once, and receipts are final. No member goes back. A revoked key has no effect. The audit trail equals the log. A confirmed erasure leaves no chunk. An evaluation counts no trained row, and has the rows' AUC |
| Within those | 23 changes of the replicas and 10 of the archive, many with a killed command or replica. 13 forced or attempted restores, four beside old machines | The same. A repeated or unforced `reconfigure` finished each |
| Three, with 318 jobs and evaluations | One fault at a random moment of each pair, with worker hosts, five replicas, or an S3 archive that loses replies | Every segment's AUC matches the rows. Each warm start that was not cancelled finished, at .855 to .857 on fresh rows |
| Eight restores from a copy | Copies from during jobs and evaluations, with paused members and later erasures | No false stop for lost versions. Members get the copy's model. Reused job IDs make no evaluation count a trained row |
| Two of 11 simulated months | Each member renews its key monthly, during crashes, sealing and both kinds of restore | No member is locked out |
| One rollback of two replicas | The third returns with the lost versions | The cluster stops. That replica keeps them, and a restore from it returns them |

- Without a pause between jobs, 9 of the first four runs' 64 copies failed `fedauc verify`, some of them from damaged or recovering replicas. Every model that the others exported was the committed one.
- Nine evaluations failed because their members differed by one from those of a sum without a result, as when the leader and a member crash together. The manual says so.
- The checker once reported members that went back. It had sorted their records by their own clocks, which jumped. In the log's order there is no violation.

## What broke

- [A wrong clock hid a replica's later certificates](../bugs/coordinator/wrong-clock-hides-renewed-certificate.md). Fixed.
- An evaluation's refusal had an empty list of members after a revocation. Fixed.
- [A coarse table can still have nearly every step rejected](../bugs/training/recall-guard-rejects-every-step.md#still-open-the-aucs-rule-does-the-same), and a version can halve the recall. Open.
- The history checker [accepts any boosting version that makes all members suspects](../bugs/testing/boosting-suspects-without-a-cause.md#what-the-checker-no-longer-sees). A test of the leader now covers that rule.

## Three late changes

| Change | Result |
|---|---|
| Less certain rules get a smaller weight | Six linear tables kept no rules. No job of 18 ended below its network on fresh rows |
| An oscillating descent is damped | One of six tables with a frequent fraud row still ended its network .016 below its best version, which is a known issue |
| A batch limit is rounded down | With 24 members without ceilings, seven of nine settings opened their sums. Two with a large `min_sum_rows` failed, and named the remedy. In one process, 30 of 30 settings with 250 or 600 members opened. With 133 enrolled fraud rows, the enrolled member gets 0.35 of the class for a weight of 0.29 |

## Not checked

Power loss, full disks, memory snapshots, upgrades, hostile members during faults, more than 25 members on real processes, and every time limit. The load's sums were not recomputed.
