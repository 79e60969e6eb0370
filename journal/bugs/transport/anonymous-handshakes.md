# Idle sockets lengthen the election timeout

**Found by.** A model reviewer, by reading the code.

**Symptom.** Eight unfinished handshakes select the timeout of 1.6 s instead of 0.4 s, which slows a failover.

**Cause.** Many handshakes at once count as an overloaded link, because members' handshakes had deposed leaders on slow
links. A socket counted from its acceptance.

**Fix.** A socket counts from its first byte, because an idle one loads no link. Eight stalled handshakes still count:
until they end, they look like members whose packets are lost, and need the long timeout.

**Cost.** One more event loop iteration per accepted socket; not measured.

**Tests.** `tests/transport/test_flow_control.py`. Its test of unfinished handshakes had used idle sockets, and now sends a first byte.

**Later.** [Handshake pacing](../../decisions/handshake-pacing.md) counts the rate of answered handshakes, so stalled ones no longer count.
`test_idle_sockets_without_a_certificate_do_not_lengthen_the_election_timeout` became the case with no bytes of
`test_stalled_anonymous_handshakes_do_not_lengthen_the_election_timeout`.
