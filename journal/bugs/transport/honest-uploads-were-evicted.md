# The limit on unfinished messages disconnected the honest members of a large model

- **Found by:** an independent model tester of [that limit](unfinished-messages-fill-memory.md). No release had it.
- **Symptom:** 100 members trained 240,000 parameters over links of 64 Mbit/s each, beside 500 connected members of another model. Each replica had one worker.
  Two runs lost 154 connections in 12 rounds, and 24 in 6. Without the other members, a run lost none.
- **Cause:** only a tenth of all members that had ever connected could raise the usual length. The leader and the helper each receive half of a job's updates, so even a fifth may be too few.
- **Fix:** a round also raises the usual length, to twice that of its updates. The announcements remain for updates on a proposal, which precede their round.
- **Rejected:** a share for each model. One hostile member could raise the length of a small model, and a job's members can also be a small share of a worker host's replica.
- **Wrong guess:** that slower links would show it sooner. No connection was lost at 4 or 20 Mbit/s. At the latter, credit kept about ten uploads in flight, with at most 13 MiB. The members also had to send at the same time,
  which those of one simulation process do not.
- **Cost:** after a large model's first round, hostile members of other models can also hold twice its length, as those of its own already could.
- **Test:** `test_few_members_may_send_the_length_of_their_round`. With the fix, the same job lost no connection.
