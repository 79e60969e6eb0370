# With two live replicas, a rotated attacker is named after up to eight rounds

- **Found by:** an independent model tester of the [rotation](../../decisions/term-rotation.md), in a simulated job whose helper was killed.
- **Symptom:** on real processes with a follower down, three small members with extreme scores were named after 8, 4 and 7 rounds. Without the rotation each took 4, and five are promised.
- **Cause:** without a screener, an attacker's first hostile term lands in a large group, so it becomes a suspect without evidence against itself. Only evidence exempts a member from
  the rotation. It therefore skipped two rounds before that term, and two more after it.
- **Fix:** nothing rotates after a round without a screener. The flag is in the snapshot, so it survives a failover.
- **Not adopted:** exempting suspects too. The first two skipped rounds would remain, which gives six rounds by count.
- **Cost:** while a replica is down, a round uploads as many bytes as before the rotation.
- **Tests:** `test_small_attacker_is_named_within_five_rounds_of_two_replicas`, `test_rotation_pauses_after_each_round_without_a_screener_also_across_failovers`.
