# A small segment of a trained table is not recognized (open)

- **Found by:** an independent model tester. `evaluate` on 500 of 150,000 held-out rows left out none.
- **Cause:** an overlap needs 4 matches among 256 digests per class.
- **Failed attempt:** accepting one match. In tables with 30% daily fares, it recognized 80 of 100 such segments instead
  of 2, but halved 7 of 100 segments of a new table instead of none.
- **Not built:** 16 times as many digests. Every member could then confirm 16 times as many transactions.
- **Test:** `tests/known_issues/test_split.py`.
