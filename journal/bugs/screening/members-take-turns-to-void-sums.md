# With two live replicas, hostile members took turns to void every sum

**Found by** an independent model tester. Nine of 180 members each attacked in one round of nine while a replica was down. No round took a step, and nobody was named.

**Cause.** A class of under 1,024 rows is then one group. Only the member whose own multiplier fell became a suspect, so the next attacker was in the large group again.

**Fix.** If shared groups with a quarter of a class's weight are voided, all of their members become suspects (`masking/suspects.py`). For eight rounds,
an attacker then voids only 32 rows. Keeping each attacker a suspect for the whole job was rejected: each would still void one round, and 5% of the members can exceed a job's rounds.

**Test.** `test_members_that_take_turns_void_few_sums_with_two_replicas`.

**Cost.** The helper sees those members' products in groups of 32 rows. An attacker could already cause that with a large gradient. Now an honest member's exclusion can too.
