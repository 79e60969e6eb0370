# From `job submit` to the first version

**Problem.** The stages of a submission ran one after another: read, fit, encode, upload, score the promoted model,
upload again, compute the initial snapshot. The last ran on the consensus loop. With 400 columns and a working set to
select, it took 0.7 CPU-seconds, and a loaded machine went through 85 terms without starting the job.

**Limit.** The held-out table of 210,000 rows encodes to 14 MB with 34 columns and to 168 MB with 400. The leader sends
it to two followers, which at 1 Gbit/s takes 0.2 s and 2.7 s. Encoding the wide one takes 4 CPU-seconds.

| Change | Its own gain, on the wide table |
|---|---|
| The snapshot in a thread, from the moment that the reference rows are stored | From the last chunk to the job's start: 0.8-9.0 s to 0.3-0.4 s |
| Each chunk is uploaded once it is encoded, reference rows first | The upload's 1.4 s overlap the encoding. Not timed alone |
| The promoted model gets only the 64 columns that it uses, on one thread | Scoring beside the encoding: 5.5 s to 2.6 s, where the encoding alone takes 2 |
| One BLAS thread for that scoring | 17.3 to 5.1 CPU-seconds, and 3.1 s to 2.5 s. Idle threads spun between blocks |

`python -m benchmarks.speed.job_start`, 1,000 members on one quiet machine of 32 cores, three alternating runs. The
figures are seconds to the first commit, as median (range). 932d250 lacks the last change, and includes the release's
other work: the working set, the members' cache and lazy encoding.

| Job | aceec95 | 932d250 |
|---|---|---|
| 34 columns, cold | 2.1 (1.9-2.9) | 2.0 (1.8-2.1) |
| 34 columns, warm | 2.6 (2.0-2.7) | 1.7 (1.6-1.8) |
| 400 columns, cold | 15.9 (12.7-20.5) | 8.2 (7.6-8.4) |
| 400 columns, warm | 17.9 (15.9-36.3) | 9.8 (9.1-10.1) |

The narrow cold start gained nothing measurable. Of the wide one's 8.2 s, the client takes 6: 1.5 to read and fit, and
4.5 to split and encode while 1,000 members read their files on the same machine. That work is bound by the GIL.

## Round trips before the upload

A trace on the reference deployment (ea3aaf0, the leader 55 ms from the operator) had the roster committed after 0.62 s,
and only then began to read the table. The roster is now published beside that read, PyArrow loads while the client
connects, and the three requests that only prepare a submission no longer wait for a linearizable read, which cost each
one round trip between replicas. By that trace, these save 0.27, up to 0.35 and 0.12 s. They were not timed alone.

| Not chosen | Why |
|---|---|
| Byte shuffling before compression | 2-8% larger |
| 24-bit or 16-bit inputs | 21-26% or 46-48% smaller, but the recorded AUC and thresholds would no longer be those of `predict` |
| Starting the job before the report rows are stored | A client that dies then leaves a job that cannot evaluate |

## Tables with merchants

On card_window, the client announced the job only after 3.8 s, and the largest member then needed several seconds for its 450,000 rows. I had
expected the upload or the initial steps to dominate. A profile showed Python calls per distinct text instead: the table has 69,000 merchants, which also
overflow the caches of 65,536 and 32,768 entries. CPU seconds here are under the profiler on a loaded machine, one run each. They rank the changes, and are no claim.

| Change | Its own gain |
|---|---|
| Plain ASCII identifiers are hashed with NumPy, and matched with `map` over dictionaries | The largest member's matching: 4.9 to 0.5 s. The client's report filter: 3.1 to 1.3 s |
| Report rows are removed in place | The same member: 2.0 to 0.4 s, mostly page faults |
| `merge_spellings` without a `Counter` per text | 2.9 to 1.8 s |
| One merge per column, where the fit, the typical values and the bucket counts each had one | 1.7 to 0.8 s |
| A large member encodes on four threads; medians on threads; chunks beside the filter; reference rows before the announcement | Not timed alone |
| Four threads in place of two for the client's hashes and filter | Slower: 6.6 and 7.3 s against 5.6 and 5.5. Not adopted |

The first three and the member's threads were one commit (6917607a), after which a request had the same digest. `python -m benchmarks.speed.job_start`,
three alternating runs on 32 idle cores; seconds to the first commit as median (range):

| Job | Before | After |
|---|---|---|
| card_window on three simulated sites, a cluster's first job | 9.3 (9.1-12.6) | 7.7 (7.7-8.0) |
| The same with a promoted model to compare with | 10.9 (10.7-11.0) | 8.5 (8.5-8.8) |
| mixed-1000 on one machine, which has no such column | 2.7 (2.6-2.9) | 2.8 (2.8-2.8) |

Finer buckets and initial steps for large jobs then added work: one run took 8.6 s, with the initial steps last. So the reference rows no longer wait for the
announcement. [results.md](../../docs/benchmarks/results.md#the-start-of-a-job) has the current times.

## The first boosting round

Each process loaded the stage's compiled loops, for 0.9 CPU seconds, in the round that first needed them. A replica with three or more workers now does
that after its start, and a member during the network's rounds. One compiled loop bins 100,000 rows of 89 columns in 0.18 s, against 0.42 to 0.52 s with NumPy.
The bins depend only on the reference rows, so members could bin before the stage. That needs the columns in an earlier message, and was not built.
