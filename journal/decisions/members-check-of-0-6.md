# An independent check of the members, the dashboard and the manual

A model that did not write the code followed the manual on real processes, before release 0.6.0.

## Method

The tutorial ran as written. A second cluster had three replicas and seven members, and ran over 60 jobs of the runbook. The banks exported CSV with a byte-order mark and
decimal commas, UTF-16 TSV, Hive-partitioned Parquet with decimals, a local Delta table, and gzipped CSV and a Delta table on SeaweedFS. Each evaluation's row counts and AUC were
compared with scikit-learn's on the known new rows. Chromium read the dashboard in each state, at 1280 and 390 px.

## What held

- The runbook's first job, daily job, optional column with consent, change of unit, revocation during a job, lost replica and rollback. So did joining by a signing request, a second model,
  `state_directory` and the health port's metrics.
- Evaluations counted exactly the untrained rows after a Delta update, deletion and Z-order, files saved again, a restart, a withdrawn consent and a withheld column.
- `member --check` left out exactly the offset, inverted or negated days in seven windows, and no day of a clean window or of one with shifted weekends.
- A withdrawn column's values left the cache within 13 s.
- Of 43 further variants of files, 31 were read correctly and 10 gave an error. Two had chargebacks whose IDs differed in leading zeros or letter case, which are other IDs by the manual.
- The 13 earlier faults of the dashboard are fixed, and each has a test. The banners' contrast had none, and now has. The shadow of a scrolling table still has none.
- Three faults that an earlier check suspected are fixed: an evaluation's report has no `pending` member, a lone surrogate in a segment gives a clear error, and scores near 1e300 can be compared.

## What broke

| Fault | State |
|---|---|
| [An evaluation counted trained rows whose IDs had changed](../bugs/member/evaluation-counts-rows-with-changed-ids.md) | Fixed in part |
| [Correct days of reviewed alerts were left out as inverted](../bugs/member/alike-classes-look-inverted.md) | Fixed, except in 4 of 200 generated units |
| [Equal objects hid a constant ETag](../bugs/member/constant-etag-keeps-stale-rows.md#equal-objects-filled-the-sample) | Fixed |
| [`status` hid a waiting job, and `job report` called its missing members pending](../bugs/client/status-hides-a-waiting-job.md) | Fixed |

A `Predictor` still cannot be pickled, and `predict_table` raises a bare `TypeError` for a pandas frame. The manual promises neither.

## Not checked

The systemd units, a member's proxy, worker hosts, power loss at a member, a member's automatic renewal, an unconfirmed pattern, and members with over 100,000 rows.
One job had `has_member_rows`, but its reserved rows were not counted independently. Evaluations on more than one day were not plotted on a real cluster.
