# A slow archive, or an outage that had ended, stopped the cluster

- **Found by:** an independent model tester, in two ways.
- **Symptom:** with 1 s per request, leaders were deposed in turn and nothing committed. After an outage of 20 minutes at 50 ms per
  request, the next change of leader had the same effect for good.
  A second tester found three more effects: with a third replica down, a leader without the archive led for ever; such replicas won
  elections in turn; and `status` named no reason while the store hung.
- **Cause:** a follower took a commit index that waited for the archive for a stalled leader. Each election added an empty entry, and
  each new leader compared all trailing empty entries, with two requests each, before its first commit.
- **Fix:** a follower judges the leader by what a majority stores. The leader alone decides whether the archive is a reason to resign:
  it asks the followers to try the archive, and resigns to one that reaches it much sooner. A new leader compares
  [up to four entries](reused-archive-joined-two-histories.md). Each task writes one object while requests take over a second, so the commit index rises with each.
  One object per task at any speed let the archive fall behind in 1 of 200 simulated schedules.
- **Rejected:**
  - Reporting each completed request as progress leaves an election every 4 s during an outage, and so one object to write per election.
  - An impairment for a failed request would also delay elections and change `/readyz`.
  - A doubling timeout without the followers' requests lets a store that returns for only some replicas wait as long as its outage.
  - A follower that tries a write would create objects out of order in an emptied archive.
- **Wrong guess:** the first version never resigned, because `Connectivity` knew who is electable only while a replica was impaired.
- **Regression:** the second tester then made two handovers alternate for ever, between a replica without the archive and one that
  members could not reach. Each kind of handover now respects the other's reason.
- **Cost:** a leader that alone lacks the archive is replaced after about 5 s instead of 4. Two fields were added to the replicas' messages.
- **Tests:** `tests/replication/consensus/test_archive_waits.py`. `test_leader_whose_reads_wait_for_the_archive_is_replaced` demanded an
  election during an outage for all replicas, which is the bug. It now cuts off only the leader, with the same assertions and less time.
