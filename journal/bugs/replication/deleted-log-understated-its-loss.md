# A replica whose log was deleted understated what it had lost

**Found by** an independent model tester. After two running replicas lost their logs during a job, `--discard-through`
named entry 34, although about 46 were committed. A stale log of 34 entries would have won without a confirmation.

**Cause.** Reopening paired the remembered durable index with the term of the remaining log, 0. Positions compare by
term first, so the commit index of the last idle moment prevailed.

**Fix.** The previous store supplies the term too.

**Tests.** `test_deleted_log_requires_its_last_synced_entry`,
`test_stale_log_does_not_win_after_busy_replicas_lose_their_files`.

**Cost.** None known.
