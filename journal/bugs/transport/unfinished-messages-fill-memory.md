# Members' unfinished messages filled a worker's memory

- **Found by:** a model developer, in [a benchmark](../../decisions/member-guards.md).
- **Symptom:** each connection could hold 4 MiB of an unfinished message for ever. Fifty members took one worker from 144 to 698 MiB.
- **Cause:** only each connection had a limit. A fixed shared one had been rejected, because it would evict the honest updates of a large model.
- **Fix:** `LongMessages` limits only the bytes beyond the usual length, to 32 MiB per worker, and closes the connection with the oldest such message.
  The usual length is twice what a tenth of the members have announced to the machine. Honest members announce an update before they get credit,
  so a large model raises it in time, and a hostile twentieth cannot. An unfinished frame counts too, because it needs no credit.
- **Rejected on paper:**
  - A deadline for progress. A member that trickles 14 kB/s would keep 4 MiB under any deadline that an honest slow link meets.
  - Withholding credit. Hostile members would then hold the budget, and delay every round instead.
  - The length of the last valid update. No update has completed when a large model's first ones arrive.
- **A wrong measurement.** The benchmark's long messages had no credit, so workers had refused them from their first header since flow control was added.
  They now use credit. Its default of 50 hostile members beside 300 is over a tenth, and raises the usual length: nothing was closed.
- **Measured:** with 30 hostile members beside 300, a worker grew from 231 to 308 MiB, and without the fix from 229 to 403 (one run of 15 s each, on a busy machine).
  The disconnected members sent their messages again, 1.3 GB in all.
- **Cost:** if nine members have nearly sent 4 MiB each before a tenth have announced such a length, one reconnects and sends again. It [also happened in later rounds](honest-uploads-were-evicted.md), and now needs updates that precede the first such round since the worker's start.
- **Left:** a subscribed member can hold two complete updates of a future version, which is 8 MiB per model.
- **Tests:** `tests/transport/test_long_messages.py`. It replaces an expected failure in which all twenty members were hostile, which no limit can tell from a large job.
  An independent model tester found the new test as strict: it has the same twenty senders and the same bound.
