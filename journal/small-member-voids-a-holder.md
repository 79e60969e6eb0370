# A member with two fraud rows kept a large holder out of every sum

**Found by** an independent model tester. One unit held 3,000 fraud rows, and ten branches 2 each. One branch attacked and was excluded, and the job failed
because no round took a step. With two units, the second lost its weight in silence, which cost 0.014 to 0.027 AUC against a margin of 0.012.

**Cause.** Small terms with under 32 rows together join a larger member's group, and a group has its lowest member's level. The excluded member stayed in that group for ever.

**Fix.** Such a remainder is left out while one of its members is a suspect. All of its members become suspects when its group loses half of its
weight, whichever member caused that. Otherwise they could take turns, or hide behind a large other class.

**Test.** `test_remainder_does_not_keep_a_holder_out_of_the_sums`.

**Cost.** Up to 31 rows of a class are left out for eight rounds, also after an honest holder lost weight. Attackers can still void the holder in one round of nine.

**Not fixed.** A class of under 64 rows in small terms is one group, which one member can void in every round.
