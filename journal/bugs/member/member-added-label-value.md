# One more value in `features.labels` erased the label baselines

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester. A member that rewrites its window daily then trained on a file without fraud
labels, with no finding.

**Cause.** Two mappings were equivalent only if a remaining file had the same counts under both.

**Fix.** Without a remaining file, they are equivalent unless a value has moved between `positive`, `negative` and
`skip`.

**Test.** `tests/member/test_baselines.py`.

**Cost.** Not measured.
