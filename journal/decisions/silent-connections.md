# Dead connections, slow links and the WebSocket library

**Problem.** Open connections that silently dropped bytes stopped commits for 30 s. Yet the same timeout was
too short for a live link: 4 MiB at 0.8 Mbit/s ended in "peer was silent", because the sender's pings queued
behind its data. No value of that timeout fixes both.

## Liveness

| Option | Verdict |
|---|---|
| A 5 s timeout everywhere | Not built. A worker or a member that computes for 5 s would lose its connections in every round |
| `TCP_USER_TIMEOUT` and keepalive | Not built. A proxy acknowledges the bytes that it then drops |
| Both sides send heartbeats unconditionally | Not built. If only the upstream direction is lost, the client hears the server and never redials |
| Count bytes, not frames; the client pings, and the server only acknowledges | Chosen. A loss in either direction is silence at the side that can redial |

After 3 s of silence a member dials a second connection, and drops the first only if the second is accepted
while the first is still silent. A busy server completes no handshake either, so it keeps its members. A
replica's main loop must answer within the election timeout anyway, so control connections close after 4.5 s.

A 5 s limit on the TCP connect was tried and removed: a process that opened 1,000 connections blocked its own
loop for longer, and the limit fired on loopback.

## Operator uploads

A request used to go to every replica after 0.6 s, and again after each "not the leader". Now the others get
status probes, which concurrent requests share. The timeout restarts while a ping is overdue although bytes
still arrive, which is the sign of a queue that moves. A leader that answers pings but no request still times out.

## The library

picows delivered an oversized frame before it disconnected, and bounding handshakes needed its private
protocol class. aiofastnet wrote each peer certificate to a temporary file, and raised after `resume_reading`
with a static OpenSSL. We already had two workarounds for it ([transport.md](transport.md)). Pinning both and
patching them would have added three more, and picows reports frames, not bytes. The sans-I/O layer of
`websockets` on uvloop's TLS needs none. It costs 50 lines for the proxy's CONNECT, and this:

| 500 members, 105 KB down and 81 KB up; three alternating runs on a busy machine | picows, aiofastnet | websockets, uvloop |
|---|---|---|
| Server CPU per member round, µs | 300, 325, 332 | 400, 445, 399 |
| Server CPU per connection, ms | 8.3, 8.6, 8.8 | 6.3, 7.4, 6.6 |
| Server peak memory, MiB | 184, 186, 186 | 272, 274, 269 |

That is `benchmarks/speed/transport_cost.py` with three times its message sizes. With 1,000 members on 12
workers it adds about 8 ms to a round. Old and new endpoints exchanged fragmented messages in both directions.
uvloop must be a release that does not close a socket twice when `create_connection` is cancelled; we read
that fix in 0.24 and require it.

## Dependency bounds

Bounds had been written from memory, and two were wrong. `benchmarks/installation.sh lowest` now installs them.
It found a third: some INT96 timestamps do not survive a round trip in pyarrow 22, and do in 23.
The cap on `ml_dtypes` excluded 0.6, the first release with Python 3.15 wheels, although only 0.7 is slow: the
import takes 14 ms of CPU time in 0.5.4 and 0.6.0, and 1,177 ms in 0.7.0. Only 0.7 is excluded now.
