# A discarded history won an election, or stopped the live majority

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. An old machine with a higher term booted after a restore. All restored replicas
voted for it, and then exited with "committed log entries differ".

**Cause.** A candidate described its log as ranges of terms, and one range covered a term of the other history.

By reading, a paused old leader needed no election. It resumed with its higher term, the live replicas answered its
rounds before they compared logs, and then exited.

**Fix.** A candidate lists each term since the first `recover`. A follower whose commit index follows a `recover` counts
for a leader only once their logs match up to that index. If they differ, it treats the leader as stalled, so that a live
majority elects another. It exits only when the leader reports that a quorum has confirmed it without this follower.

**Failed attempt.** A follower that sent no response before the match left the leader probing forever, so a discarded
replica never exited (8 of 40 seeds). It now responds, but as a replica with lost data. The first form of the list looped
forever if a gap preceded a cached first index. No fault schedule had such terms, so
`test_fault_schedule_with_the_terms_that_follow_an_override` now starts some with them.

**Tests.** `test_spans_contain_exactly_the_prefixes_of_a_log`, and
`test_discarded_history_shares_no_term_and_gets_no_quorum` (20 of 40 seeds fail with the old follower).

**Cost.** A vote request grows by about 23 bytes for each term since the first `recover`. Every vote request reads the
indexes of the segments in which those terms begin, unless they are among the 8 cached ones. With one segment of 1,000 entries
per term, an independent model tester measured 0.8 s of CPU time per request for 100 terms, and 2.5 s for 300. Elections took 1.6 to
3.6 s (under 0.2 s before the fix) and 4.4 to 10.7 s.
