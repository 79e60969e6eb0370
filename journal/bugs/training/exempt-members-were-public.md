# Each member learned which other members were exempt from the rotation

- **Found by:** a review of [the rotation](../../decisions/term-rotation.md) against the privacy page of 0.5.0. No release had it.
- **Symptom:** every broadcast had one plain bit per member. A bit that turned on in the middle of a job showed all banks that screening had evidence against that index.
  The privacy page had been extended to list this, which weakened the promise and fixed nothing.
- **Cause:** all members receive the same broadcast, and each must know whether it is exempt.
- **Fix:** each bit is encrypted under a key that only that member's plan has. The nonce is a keyed hash of the round and of all bits, so a round that a failover repeats with other
  exemptions gets another pad. The keys derive from the submission's random `attempt_id`, of which members now receive only a hash.
- **Rejected:**
  - A secret from the held-out rows, or one that the leader draws at the start. An announcement has neither, and a member discards its prefetched rows if the plan changes.
  - Two variants of each broadcast. The history checkers compare each member's broadcast with the log's.
  - Pausing the rotation while any member is implicated. One small attacker could then end it.
- **Cost:** 0.4 ms per 1,000 members, twice in a round on the leader. A job that 0.5.0 started has no secret, so it does not rotate after an upgrade.
- **Remains:** members still get the two limits on ceilings. A limit can equal the ceiling of one small member, which it does not name.
- **Ceilings:** the same review asked whether a member can claim more weight than its ceilings. It cannot. The leader triples a due term's weight only after two rounds without any,
  and nothing in an update changes that factor. `test_member_gains_no_weight_by_any_choice_of_terms_and_formats` covers it. Only a stage's first due round comes early.
- **Tests:** `test_member_can_decrypt_only_its_own_exemption`, which fails with pad bits of 0, and `test_assignments_reveal_neither_the_secret_nor_the_id_from_which_it_derives`.
  The decoder of 0.5.0 accepted the new plan. A staged job of 200 members on real processes rotated, lost its leader, and had no violation in its audit.
- **Checked** by an independent model tester: a job of 120 members, 30 of them of 0.5.0, rotated and finished through three failovers. Twelve more changed their release during it, half in each direction.
