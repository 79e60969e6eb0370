# A large held-out table caused endless elections

**Found by** an independent model tester of the limits.

**Symptom.** With a promoted model and 16.7 million report rows, a job's last round never committed. The term rose from 1
to 14 in two minutes.

**Cause.** The comparison of the two models took 8.5 s on the replica's event loop, and heartbeats stop after 2 s. Other
steps also grew with the input:

| Step on an event loop | Grows with | Now |
|---|---|---|
| The comparison, and each version's metrics | Report rows | In the trainer's thread |
| The review of a promotion: up to 1.8 s for the findings, and 0.2 s per estimate of the members' AUC, with 20,000 members | Members | In that thread, on a copy of the state and of its records |
| Reading the table and sending it to the workers, on every replica | Chunks | Pauses after 16 MiB; one batch has at most 64 MB |
| Reading the reference rows and the promoted model's scores | Chunks | Pauses after 16 MiB at most |
| A worker's decoding and scoring of its shard, which causes a handover after 3 s | Chunks | 16 chunks per message |
| Applying entries; reading summaries and a report's entries | The log | Already in bounded steps |
| Planning and opening a sum, encoding a version, writing the checkpoint, listing jobs | Members, parameters, jobs | Unchanged; not measured here |
| Building a job's report: 2.2 s for 20,000 members with 32 findings each | Members | In a thread, one at a time per job |

The dashboard cancels a request for a report after its read budget. The thread therefore continues, and its result answers the next
request until the job changes. While a job of that size runs, the page can lack the table of members.

**Tests.** `tests/rounds/replica/test_resource_bounds.py` and `tests/coordinator/api/test_job_reports.py`; `benchmarks/faults/large_holdout.py` runs real processes.

**Cost.** One more exchange with the workers per 16 chunks of a shard, and one more task per round. The reports of four jobs stay in memory. Not measured.
