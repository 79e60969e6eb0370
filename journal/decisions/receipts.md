# Receipts at commit, or every update logged first

**Problem.** An update answered `accepted` must survive its sender and the leader. The direct way is to
replicate each update before answering it. The other way answers with the version that applies it, and
logs raw updates only if a round stays open for `receipt_delay_seconds`. Both are one code path:
`receipt_delay_seconds = 0` logs every update, and the default is 2.

**Method.** `benchmarks/speed/compare_jobs.py`, three alternating jobs each on one running cluster: `mixed`,
1,000 members, 40 million rows, three 8-core replica machines with 7 workers, and three member machines
(the set-up of [ingest-placement.md](ingest-placement.md), with a 10 ms minimum retransmission timeout).
Bytes are what one follower's network interface received, with framing.

| Median round, ms | Receipts at commit | Every update logged | Ratio |
|---|---|---|---|
| No added delay | 158, 175, 162 | 285, 268, 260 | 1.7 |
| No added delay, the kernel's 200 ms timeout | 155, 156, 153 | 293, 252, 258 | 1.7 |
| 80 ms from the leader to the followers and two thirds of the members | 521, 477, 479 | 759, 751, 756 | 1.6 |
| **KiB replicated per round and follower** | 690-713 | 19,048-19,076 | 27 |

Participation (993-1,000 members) and AUC did not differ.

Without delay the loss is in the collect phase (187-206 ms against 102-124): 18 MiB pass from the workers
through the one main process, to its disk and to two followers, and the round does not close while
payloads are being fetched. With delay the version queues behind those payloads, so its commit takes
385-395 ms against 149-166. These machines' fsync takes under a millisecond, which flatters logging.

**Choice.** Receipts at commit. Logging first buys one thing: a member may go offline one round earlier.
That matters only in a long round, and there the 2 s timer gives it anyway. If a leader dies in a short
round, no update had a receipt, and the members repeat theirs.

**Found on the way.** While the last updates of an overdue round were fetched for their receipts, the
status said `waiting for slow members; missing:` with no names. It now reports no wait.
