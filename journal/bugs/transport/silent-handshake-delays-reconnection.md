# A silent handshake delays a reconnection by 20 s

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** A proxy held the members' traffic for 6 s, and never resumed any connection of that time. The next version came
19.7 s after the fault's end, against 1.0 s if only the established connections were lost.

**Cause.** `maintain_connection` has one dial at a time, and waits `handshake_seconds` for one that has received no byte.

**Fix.** The redial of a stalled connection has a `HandshakeWatchdog`. After 4 s without a byte or a retransmission, it sends a TLS alert
on a new TCP connection. If the server closes that within 1 s, the dial is repeated, without probes. A busy server answers in order, so it
gets no second handshake. On real processes, the next version came after 4.1 and 4.6 s.

**Attempts.** Each storm had 1,000 clients and one server process, on a busy machine. Times are to the last connection, in simultaneous runs.

| Dials that probe | Storm | Seconds | Without probes |
|---|---|---|---|
| Any that is silent for 4 s | 3 Mbit/s | 28, 43, 33, 40 | 27, 27, 21, 27 |
| Any without a byte | 3 Mbit/s | No run completed in 70; about 400 dials were abandoned | None completed |
| Any without a byte or a retransmission | 3 Mbit/s | 29, 17, 46 | Over 50, 16, over 50 |
| The same | Server paused for 11 s | 24 | 26 |
| The same | 10 ms more per handshake | Over 50, 28, 20, 19 | 41, 33, 19, 18 |

So a dial after a closed or refused connection sends no probe. The storm after a restart is unchanged.

**A first dial** had no watchdog either, so a member that started during such a fault waited 20 s. It now has one. Members start
one by one, and the rule in the table's last three rows was no worse than none in a storm. It repeats a dial at most once.
An independent model tester started 488 members at once during a job. At 1.5 Mbit/s, the last one connected after 33, 30 and 30 s, and without that watchdog after 37, 35 and 32 s.
At 3 Mbit/s, one pair of runs had 16 s against 8 s, with equal medians.

**Cost.** A server that hangs receives up to four probes per dial.

**Still open.** A handshake that is lost without an acknowledgement still waits 20 s.

**Test.** `tests/transport/test_lost_handshakes.py`.
