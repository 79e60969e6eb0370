# The timeout of a status measured duration

**Found by** an independent model tester. With 2,000 revocations at 1 Mbit/s, `fedauc status` reported all three replicas as unreachable.
On the same link, `enroll` renewed a revoked key.

**Cause.** A status has the whole revocation list, and had 2 s to arrive.

**Fix.** The timeout restarts while any pending replica sends bytes, for 60 s at most. The next request reuses a status that took over 2 s.
Without that reuse, `status` took 21 s and could not read the newest job. With it, both commands take 11 s, and `enroll` replaces the key.

**Cost.** A replica that answers pings but no request delays both commands by 62 s instead of 2 s. A paused one still costs 2 s.

**Test.** `tests/coordinator/api/test_uploads.py`.
