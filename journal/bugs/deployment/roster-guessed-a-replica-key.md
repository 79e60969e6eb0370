# The roster guessed the state of a replica's key

**Found by.** Two independent model testers.

**Symptoms.** After `reconfigure --cancel` of an enrollment, or of a removal during an outage, the next renewal replaced the
replica's valid key. After a forced generation without a moved replica, its replacement got the address from `init`.

**Cause.** Three commands set or cleared a stored flag `is_revoked`, and a renewal took the newest certificate. Only
`revoke` remembered an address.

**Fix.** A replica's key is valid exactly while the generation or a pending change names it, and that is derived at each
enrollment. In generation 0, the valid keys are those that replace no other. A renewal takes the newest valid key. Every
completed change stores its voters' addresses.

**Tests.** `ReplicaSequence` in tests/deployment/test_command_sequences.py runs seeded replacements, renewals, removals,
cancellations and generations. The same file has the address case.
