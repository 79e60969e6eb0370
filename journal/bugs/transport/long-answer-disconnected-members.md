# A model of over 4 MiB disconnected every member on a slow link

- **Found by:** an independent model tester, with links of 50 Mbit/s. Loopback had hidden it.
- **Symptom:** with a promoted model of 4.9 MB, no member ever stored it and the next job had no quorum. With 2.9 MB, a member that
  returned during the boosting stage lost 226 connections in 120 s.
- **Cause:** a worker disconnected a member above 4 MiB of unsent bytes, which is the limit of what members send. The answer to a
  subscription is several messages of any size, and each new subscription queued it again.
- **Fix:** the limit now follows the messages: a connection may hold eight times its longest message beyond the fixed limit. A correct
  member gets the next model only after it has answered, so only a peer that asks without reading exceeds that. All members' queues share
  one encoded copy of the promoted model, where each had its own.
- **Rejected:** a fixed limit for the largest answer would be about 100 MB for each connection of a hostile member. A timeout without
  progress bounds no memory, and the TLS buffer drains in steps that take longer than the timeout on a slow link.
- **Cost:** with messages of 1 MB, a member that does not read can hold 12 MB per connection instead of 4.
- **Test:** `test_burst_of_messages_above_the_buffer_limit_reaches_a_slow_peer`.
