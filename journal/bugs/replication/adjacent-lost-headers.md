# Two adjacent lost headers of format 2 are never repaired

**Found by** an independent model tester, with real processes on a log of 0.3.0, which repairs the same damage.

**Symptom.** Entry K begins a term. The only replica with the header of K - 1 has lost that of K. Both have an intact
copy and are committed everywhere, yet no replica can lead. No `recover` is needed.

**Cause.** K - 1 is a candidate without a proof on that replica. A peer's header of K names no previous term, so
`LogStore._fill_gap` links nothing and drops it. `Repair._read_candidate` serves K - 1 only through a stored header of K.

**Fix.** Once every peer has answered without the header of K - 1, the replica accepts its committed candidate if the same
segment file holds the proven K + 1 exactly one empty record later. K + 1 must be appended, not repaired from a peer.
With the header of K intact, that file would be accepted too.

**Rejected.** Consecutive terms alone prove nothing: the next leader may have held an older term's entry at K - 1.

**Cost.** The offset is evidence, not a proof. A stale entry of equal size is accepted if a copied backup has put it into
that segment file, the header of K is lost as well, and no peer can serve the right one.

**Second fix.** If K has term t + 1 and a proven earlier entry has term t, the gaps between them have term t. A replica that has K
now requests them with that term, so the candidate's holder serves it.

**Third fix.** A term begins with an empty entry. If K's offset in its segment shows that K - 1 has data, then K - 1 has the term of K - 2, whatever
terms were skipped. The replica requests it with that term. This is a proof, because a proven K was appended after the log's own K - 1. It repaired both
expected failures. With `>=` in place of `>`, a former leader's uncommitted entry replaces an empty one, which a new test detects.
`test_candidate_is_not_accepted_before_every_peer_has_answered` now also erases K on the second replica, which would otherwise have that proof.

**Open.** After a skipped term, the repair still waits if K begins a segment (`tests/known_issues/test_log_format_2.py`), if K - 1 is empty,
or if no replica with K has only K - 1 to repair. The length of the previous segment proves nothing: the same files arise if K - 1 was the only entry of
a skipped term, and that segment comes from a copied backup.

**Test.** `tests/replication/storage/test_released_formats.py`.

**Independent check of the third fix.** Code from before format 3 wrote a log on three real replicas. Their metadata was edited to skip a term, and to leave the entry uncommitted on its only holder.
After the upgrade, the code before the fix still waited after 20 s, and the fixed code had repaired all three logs to the original entries.
In 2,000 simulated schedules with format 2, lost headers and copied backups, no inferred term was wrong, and 12 more schedules converged.
The same 35 schedules broke an invariant with and without the rule. They led to [another fix](untruncated-backup-proves-stale-entries.md), after which 29 remain. Each of those has a copied backup.
