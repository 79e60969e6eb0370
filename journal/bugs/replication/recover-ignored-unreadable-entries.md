# `recover` ignored an unreadable entry before an intact tail

**Found by** an independent model tester. A partly deleted log was "46 log entries trusted", won the election, and
waited for a copy of entry 30 that no replica had. No option could end that wait.

**Cause.** `recover` read only the end of the log.

**Fix.** It reads every entry and names the first unreadable one. `--discard-from INDEX`, with `--discard-through`,
discards the log from there. `--discard-through` alone does not: an operator who confirms the loss of a few last
entries must not lose the whole log to an old flipped bit that a peer can repair.

**Tests.** `test_recover_names_an_unreadable_entry_before_an_intact_tail`,
`test_discarding_from_an_unreadable_entry_needs_both_indexes`.

**Cost.** `recover` takes time in proportion to the log (not measured).
