# The check for cents left out a valid file, and forgot a faulty one

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** A file that always had 1.5% of its rows in yen was left out whole from its second job. A file with days
  in cents trained once a second file was added.
- **Cause:** The history recorded only blocks that passed the fault's limits, which a block near a limit does in some
  samples. The check did not run on a source of several files.
- **Fix:** The history records the size of any block of 3 sampled rows within twice the limits. A fault must exceed the
  median recorded size by 3 standard errors. A partition with a stored `scale` fault is searched in any source.
- **Test:** `tests/member/test_cent_blocks.py`.
- **Cost:** Days in cents beside a steady block are found only once they are significantly longer than it.
