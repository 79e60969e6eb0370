# Transport

**Problem.** Each round sends about 35 KB to every member and takes 27 KB back, over mutual TLS, and
a member may be hostile. A prototype measured the server's CPU time per round of 1,000 members:
grpc.aio 201 ms, aiohttp 102, websockets 98, picows 87, picows with aiofastnet 69, raw frames 78
(prototype figures). WebSocket passes HTTP proxies and cost nothing over raw frames, so we use picows
with aiofastnet.

## Cost with all guards on

`benchmarks/speed/transport_cost.py`, 1,000 members, one server core and one client core, OpenSSL 3.0.19,
three runs on a machine that other work shared:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Server CPU per member round, µs | 82 | 76 | 69 |
| Server CPU per connection, ms | 5.5 | 4.9 | 3.5 |
| Enrolling 1,000 members, s | 0.53 | 0.56 | 0.54 |
| Server peak memory, MiB | 195 | 195 | 195 |

So the guards add nothing that we can tell from the prototype's 69 µs. Spread over 12 workers, the
transport takes 6-7 ms of a round.

## Keys

The guess was that the signature algorithm decides a handshake's cost. It does not. CPU ms of an
in-memory mutual TLS 1.3 handshake, the range of three runs of 200:

| Key, session tickets | Create a context | Client | Server |
|---|---|---|---|
| P-256, 2 tickets | 1.15-1.18 | 2.39-2.61 | 2.61-2.84 |
| P-256, none | 1.10-1.20 | 2.46-2.80 | 2.40-2.73 |
| Ed25519, none | 0.99-1.33 | 2.49-3.16 | 2.38-3.06 |
| RSA-2048, none | 1.04-1.31 | 2.73-3.43 | 2.63-3.34 |

Even RSA is within about 10-20%, so a cost common to all dominates; we suspect OpenSSL 3.0's key decoding
and did not profile it. Dropping tickets saves the server 0.1-0.3 ms. P-256 wins because browsers
accept it, so the dashboard needs no second certificate. aiofastnet decodes each peer certificate
once more through a temporary file, which is why the systemd units keep a writable `/tmp`.
Handshakes are off the critical path, because members hold standby connections, so we stopped here.

## Decisions

- **Fragments of 256 KiB.** picows fixes its frame limit when a connection is created, but the right
  limit can depend on the peer and the job. With one frame per message, every member would get the largest
  limit. With fragments, the header check refuses anything above 256 KiB and `set_limits` bounds the
  sum. A large message costs one more copy; an update of the default model is a single frame. Non-final
  fragments must be full, or one-byte fragments would multiply the memory per byte.
- **Our own accept loop.** `ws_create_server` takes one TLS context for its lifetime and cannot see
  connections before their handshake. `Listener` gives each socket the current context, which is how
  renewal works, and bounds the handshakes. Only pausing at the bound lets idle sockets lock members
  out; only evicting drops real handshakes in a reconnection storm. It evicts those older than 3 s, and
  otherwise pauses.
- **Refusal after the upgrade.** aiofastnet closes a failed handshake without sending the TLS alert, so
  the client checks its own certificate's expiry and issuer to give a reason. Revocation and role are
  refused in a text frame, because a close frame holds only 123 bytes.
- **Throttle, then disconnect.** Only disconnecting would hit an honest member of a small, fast job.
  Only throttling does not bound the work, because one 64 KB read holds 9,000 tiny frames.
- **Identity by certificate, not host name,** so that delay proxies and replaced machines work.

## What went wrong

- aiofastnet 1.2 reports an EOF during a handshake to the loop's exception handler (it passes the
  class `ConnectionResetError`, where its filter expects an instance). Every TCP health probe would
  have logged an error. The tests found it because they fail on any such report. We filter that case.
- The first renewal design reused the key file in the deployment directory. That generated a second
  key for a member that had sent a signing request, and would have certified a revoked key again. The
  roster now stores each certificate's public key and whether it is revoked.
- Cancelling a connection attempt just as its handshake completed made aiofastnet close a socket that
  its transport still polled, and libuv then aborted the member process. The transport's tests missed
  it; fault campaigns hit it in 2 of 5 runs. The client now opens the socket itself (`10783b2`).

## Sockets that outlived their event loop

CI failed once in a screening test, which turns every warning into an error. The garbage collector had
finalized 12 listening sockets of the transport tests during it. Which files share a worker process varies,
so local runs had passed. Disabling the collector until that test reproduced the failure.

| Leak | Change |
|---|---|
| The transport and dashboard tests closed no server | `run_in_loop` closes them, and fails a test that leaves a TCP socket open |
| `Cluster.close` stopped its loop during the TLS shutdown, which waits for the peer | The client aborts its connections; it has nothing left to send |
| A connection attempt that is cancelled between the TLS and WebSocket handshakes | None. picows does not expose that transport. It closes at the handshake's end or timeout, or at collection if the loop has stopped. |

A collection after each test module keeps the last kind out of later modules. Applying the socket check to
the live-cluster tests failed at random, because it sees every thread's sockets.
