# A round trip of 4.4 s causes elections

- **Found by** an independent model tester, who checked the [delay of members' dials](black-hole-stops-job.md) on slow links.
- **Symptom.** A proxy delayed four members' bytes by 2.2 s in each direction. Two of three jobs of four rounds had elections, as did two of two without that change. All finished, in 85 to 129 s.
  The leader's reason was that members which the quorum needs cannot reach it.
- **Wrong guess.** The limit of 3 s of silence is less than that round trip. But pings follow each other every 1.5 s without waiting for answers, so that is no silence.
- **Cause.** An idle member pauses its pings for 3 s after each answer. With two real connections on virtual time, that pause and the round trip added up to a stall:
  regularly above 3 s, and beside messages from 2 s on.
- **Fix.** A member announces a pause only if its previous ping has been answered.
- **Result.** No stall on virtual time up to 4.4 s. On real processes behind such a proxy, a job of four rounds had no election in three runs of 53 to 57 s. Before, three runs had 2, 5 and 0, and took 67, 101 and 59 s.
- **Cost.** A member with a round trip of over 1.5 s sends three times as many pings while it is idle.
- **Open.** Above 4.5 s, a new connection stalls once before its first answer (`tests/known_issues/test_slow_links.py`). Members of 0.5.0 still pause.
- **Test.** `tests/transport/test_long_round_trips.py`.
- **Earlier runs without an election,** one each: 100 members at 1 Mbit/s, five members that shared 8 kB/s, four with worker hosts at 15 kB/s, and a round trip of 2.8 s.
