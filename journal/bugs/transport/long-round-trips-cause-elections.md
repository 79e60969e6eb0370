# A round trip of 4.4 s causes elections (open)

- **Found by** an independent model tester, who checked the [delay of members' dials](black-hole-stops-job.md) on slow links.
- **Symptom.** A proxy delayed four members' bytes by 2.2 s in each direction. Two of three jobs of four rounds had elections, as did two of two without that change. All finished, in 85 to 129 s.
  The leader's reason was that members which the quorum needs cannot reach it.
- **Likely cause.** A connection is stalled after 3 s of silence, which is less than that round trip.
- **Not tried.** The limit could follow each connection's round trip. No deterministic test exists.
- **Runs without an election,** one each: 100 members at 1 Mbit/s, five members that shared 8 kB/s, four with worker hosts at 15 kB/s, and a round trip of 2.8 s.
