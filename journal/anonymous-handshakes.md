# Open: idle sockets lengthen the election timeout

**Found by.** A model reviewer, by reading the code.

**Symptom.** Eight unfinished handshakes select the timeout of 1.6 s instead of 0.4 s, which slows a failover.

**Cause.** Many handshakes at once count as an overloaded link, because members' handshakes had deposed leaders on slow
links. Until a handshake ends, the two cases look the same.

**Next attempt.** Not attempted. Record the overload only when a member's handshake completes among many pending ones,
and check on 5 Mbit/s that this is early enough.

**Tests.** An expected failure in tests/known_issues/test_member_traffic.py.
