# A repaired file with a steady block in yen stayed out

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** 4% of each export were in yen. After one export in cents was repaired, the member declined every job.
- **Cause:** With any stored `scale` fault, every block was a fault, whatever its earlier size. That fault was stored again.
- **Fix:** A fault of the block check stores the usual size that the block exceeded. It lasts while the block exceeds that size,
  by the test that raised it. Other `scale` faults no longer start the block check.
- **Test:** The last two tests of `tests/member/test_cent_blocks.py`.
- **Cost:** One optional number per stored fault. In a source of several files, a file that was wholly in cents is used once only
  a minority of its rows is, like any other such file.
