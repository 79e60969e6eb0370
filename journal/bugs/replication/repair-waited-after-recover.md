# After one `recover`, repairable header damage was never repaired

**Found by** an independent model tester, as a regression of [an earlier fix](histories-shared-a-term.md).

**Symptom.** Three replicas had four lost headers, three of them at changes of term. Each had an intact copy, yet all
replicas waited forever for the header of entry 1.

**Cause.** After a `recover`, a commit proves no entry across a lost header at a change of term, so every earlier entry
becomes a gap. Gaps were filled from the segment's first one, and a peer answers only if its headers link that entry to
the requested term. No replica had such a chain.

**Fix.** A lost header that follows a candidate is requested at once. The peer's copy links the earlier gaps again with
`chain.link_record`, as a start would, so the rules of proof are unchanged. A candidate that it does not prove is still
replaced in order.

**Failed attempt.** Linking through any repaired header accepted a stale entry of a copied backup in format 2, whose headers
name no previous term (`test_copied_backup_of_format_2_is_replaced_before_a_gap`). A term's first header of those formats links nothing now.
The candidate before it is requested too, and a peer's equal header proves that candidate and the earlier ones
(`tests/replication/storage/test_chain.py`; 37 of 40 seeds fail without that request).

**Tests.** `test_lost_headers_at_term_changes_are_repaired`, and
`test_nonadjacent_lost_headers_with_one_intact_copy_are_repaired` (37 of 40 seeds fail without the fix).

**Cost.** Linking visits every earlier gap in one step of the event loop, and the linked entries are then verified in the
background. Time not measured.
