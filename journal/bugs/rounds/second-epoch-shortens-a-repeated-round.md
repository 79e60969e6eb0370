# A second epoch shortens a repeated round

**Found by** an independent model tester of the rounds.

**Symptom.** A member's upload takes 4 s, and a round is repeated. If an unrelated certificate is revoked or the followers' workers restart
1 to 3.5 s later, the round commits without the member, and its fraud sum is the other holder's gradient.
It had the member before [the fix of a stall](epochs-stall-a-repeated-round.md).

**Cause.** `Coordinator._create_leader` grants two timeouts only in one epoch. An epoch that starts after 1 s moves the deadline from 12 s to 7 s.

**Fix.** Every epoch of that leader waits until at least two timeouts after the attempt was applied.

**Cost.** A silent member delays the round until 12 s after the attempt, also if an epoch starts earlier.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
