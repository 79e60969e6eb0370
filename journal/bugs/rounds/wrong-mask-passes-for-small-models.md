# A wrong mask passes the range check of a small model

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** A member with one class masked with the key stream of another version. Of 40 updates, 36 were accepted with 81
parameters, 13 with 161 and 3 with 289. The documented probability is 2^-12. The default model accepted none. Screening gave
each the weight 0.

**Cause.** A mask has 20 bits, so the products of a short wrong mask stay below `MAX_NOISY_PRODUCT`. A batch of at least 32
rows has no masked histogram that would fail.

**Fix.** A gradient of under 4,096 values has masks of 32 bits, so a wrong mask's products span the whole ring.

**Rejected, by calculation.** Larger vectors would show the leader more of each honest product. With 8-bit entries, about 2% of
the wrong masks of 81 values would still pass.

**Cost.** Such a gradient takes 4 bytes per value instead of 2.5: at most 12 KB more per update. It changes the unreleased member protocol 4.

**Test.** `tests/rounds/worker/test_subscriptions.py` and `tests/masking/test_shares.py`.
