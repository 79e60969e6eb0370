# On a slow link, a rotated round closes between two uploads

- **Found by:** an independent model tester of the [rotation](../../decisions/term-rotation.md), on real processes with 150 members, of which 95 have only 150 legitimate rows.
- **Symptom:** with 15 Mbit/s per replica, prompt rounds had as few as 108 members, and that round's legitimate sum stayed closed. It does not happen in every run.
- **Cause:** a round stays open while the pauses between answers are shorter than the median delay. Members without a due term answer at once, and were most of the quorum.
  So the median was near 0, and the first pause of 0.25 s closed the round. The members that it cut off then counted as slow.
- **Fix:** the median omits each member with a term that is not due. The bounds on a round's wait are unchanged.
- **Test:** `test_members_without_a_due_term_do_not_end_the_round_between_uploads`.

Each row is one run on a loaded machine. Given that spread, the test shows the cause better than the runs do.

| Code | Mbit/s | Members in versions 2 to 6 |
|---|---|---|
| Before the rotation | 15 | All 150 |
| With it | 15 | 150, 139, 141, 141, 108 |
| The same | 15 | 150, 150, 150, 150, 148 |
| The same | 40 | All 150 |
| Fixed | 15 | 150, 150, 146, 147, 149 |
| Fixed | 10 and 40 | All 150 |

The fixed run's missing members are within the tail of 3% that a prompt round may leave out.

**Not examined:** such answers also complete the quorum sooner, which lowers the limit of twice its time. And they keep a rotated member with a slow uplink from counting as slow.
