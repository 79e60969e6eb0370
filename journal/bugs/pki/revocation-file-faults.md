# `revocations.json` blocked the event loop, prevented a start, or stayed unwritten

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** independent model testers with injected disk faults. Slow fsyncs silenced every replica during `revoke`. An
unreadable file kept a replica from starting. After one failed fsync, a revoked machine voted in a later recovery.

**Cause.** The file was written once, on the event loop, and a failure was only logged. Reading handled no I/O error.

**Fix.** A thread writes it, and retries until it is durable. An unreadable file is rebuilt from the peers and the log.

**Test.** `tests/pki/test_revocation_list.py`. Each of the three faults, put back into the code, fails one of its assertions.

**Cost.** `revoke` waits up to 2 s for each replica's write.
