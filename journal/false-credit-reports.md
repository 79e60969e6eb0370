# Open: forged delays lengthen a job's first collection

**Found by.** A model developer; [slow-links.md](slow-links.md) has the measurements and a design that was not built.

**Symptom.** In the test, 15 such members beside 300 raise it from 0.9 to 3.9 s.

**Cause.** Before honest traffic has measured the link, its rate grows only while the reported delays are low.

**Next attempt.** Not attempted.

**Tests.** An expected failure in tests/known_issues/test_member_traffic.py.
