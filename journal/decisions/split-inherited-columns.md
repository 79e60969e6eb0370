# Columns that were no features kept splitting the table

> Superseded in whole or in part by [Row identity is declared](declared-row-identity.md).

An independent model tester of the clients found two ways in which every daily job failed, even after a cold start and `promote`.

| Column | Cause | Fix |
|---|---|---|
| Constant within each table, such as an export's number | 0.2.0 hashed it, and each later rule inherited that | The first job after the upgrade stores the column's hash in place of its name, so no row moves then or later |
| Ignored, because its old rows change daily | A cold start inherited the promoted model's columns although they had just failed to find its rows | Such a job hashes its own features |

The same reading showed that a change in the column of an inherited rule went unnoticed. A sampled row that is present,
but that no rule selects, now counts as hidden. A first attempt refused unchanged tables in the property test, because a
rule selects only a share of equal rows; such rows are exempt.

0.2.0 did not store the constant. If it differs in the first job after the upgrade, that job is still measured on rows that
trained its parent (`tests/known_issues/test_split.py`).

**Tests.** The last three of `tests/data/test_lineage_histories.py`. **Cost:** a cold start that cannot be compared may hash its table twice; not measured.
