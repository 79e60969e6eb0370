# Replicas of different releases did not refuse each other

**Found by** an independent model tester. With one replica of 0.3.0, a job failed with `cannot reshape array`.

**Cause.** Only the messages of members and operators had a protocol version.

**Fix.** A peer connection's path has the version, and the server refuses another one. That alone would leave one
direction open, because 0.3.0 accepts any path. So a dialer sends nothing before the server's confirmation.
A first attempt took any message as the confirmation, and a replica of 0.3.0 still stalled the job.

**Test.** `tests/transport/test_protocol_headers.py`.

**Cost.** One more message per connection. Time not measured.
