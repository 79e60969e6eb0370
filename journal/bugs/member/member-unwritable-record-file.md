# One unwritable record file blocked the records of later jobs

**Found by** an independent model tester. Later jobs got no file and no warning, and a restart lost their lines.

**Cause.** All jobs shared one queue, and writing stopped at its head.

**Fix.** Each job has its own queue and warning. The bound on pending lines is still shared.

**Test.** `tests/member/test_member_state.py`.

**Cost.** Each record retries every unwritable file once. Not measured.
