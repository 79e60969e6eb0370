# Two adjacent lost headers of format 2 are never repaired

**Found by** an independent model tester, with real processes on a log of 0.3.0, which repairs the same damage.

**Symptom.** Entry K begins a term. The only replica with the header of K - 1 has lost that of K. Both have an intact
copy and are committed everywhere, yet no replica can lead. No `recover` is needed.

**Cause.** K - 1 is a candidate without a proof on that replica. A peer's header of K names no previous term, so
`LogStore._fill_gap` links nothing and drops it. `Repair._read_candidate` serves K - 1 only through a stored header of K.

**Open.** Not tried: accept the candidate if a peer's record of K starts at its end offset and no term can lie between
theirs, or if both are in one segment file whose later records start at the expected offset.

**Test.** `tests/known_issues/test_adjacent_format_2_headers.py`.
