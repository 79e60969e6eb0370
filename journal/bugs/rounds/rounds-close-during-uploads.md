# Rounds closed while uploads still filled the links

- **Found by** the model developer who made the [time table](../../decisions/time-table.md), with 1,000 members on three sites at f866f268. It is a regression of the speed changes.
- **Symptom.** The median network round had 930 of 1,000 honest members, and one had 846. With 3,000 members, a round had as few as 2,552. The job took them for slow members, so it ran 35 network rounds.
- **Cause.** A prompt round waits at most as long again as its quorum took. That time counted from the parent's commit, although members begin at the proposal. Two changes made the gap matter: the held-out
  evaluation now delays the commit to about 0.35 s after the proposal, and members without a due term answer at once. So the quorum seemed to take 0.1 to 0.2 s, and the round closed at 0.8 s, with a tenth of the uploads still queued.
- **Fix.** The quorum's time and the tail's count from the proposal. The time before the commit counts up to `slow_member_timeout_seconds`, so that an outage cannot double itself.
  On separate machines, the first 14 rounds of the next such job each had all 1,000 members.
- **Not chosen.** Scaling the quorum's time by its share of the bytes would let hostile members hold a round for several times as long. Opening the round at the proposal would shorten a waiting round after a slow commit.
- **Cost.** A hostile member can hold a prompt round longer, by the parent's evaluation and commit: 0.1 to 0.4 s here.
- **Test.** `test_commit_during_the_uploads_does_not_shorten_the_round` in `tests/rounds/policy/test_timing.py`.
