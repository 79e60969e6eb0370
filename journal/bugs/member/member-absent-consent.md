# An empty `consent.toml` consented to everything

**Found by** an independent model tester. After a failed save had left the file empty, the next job read a withheld column
and pinned it. A member whose owner had removed `label` joined a job with any label.

**Cause.** An absent entry meant "not pinned yet", also after the first job.

**Fix.** If `data-history.json` exists, which is written after the pins, or if the file is empty, an absent `label` or
`columns` allows none. `fedauc allow` adds them again. A write also follows a symlink now: it had replaced the link, so later
edits of its target had no effect.

**Test.** `tests/member/test_consent.py`. One test in `test_upgrade.py` wrote a history without a consent, which no release
does; it now writes both.

**Cost.** Deleting `consent.toml` no longer lets the next job pin afresh.
