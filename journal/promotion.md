# Promotion

**Problem.** `export` wrote the newest finished job, however bad. Comparing recorded AUCs was no remedy: a
better model looked worse because the held-out table had changed.

## Who scores the promoted model

Its feature spec may differ from the job's, and replicas hold only rows encoded with the job's.

| Option | Cost |
|---|---|
| Upload the table encoded with both specs | Doubles the upload and the log |
| The client compares after the job | `--no-wait` or a dead client leaves no decision |
| The client sends scores after the job has started | The last round would have to wait for a client |
| **The client submits the scores with the job** | Chosen: 4 bytes per report row, and the decision commits in the last version |

For 210,000 rows, the second encoding takes 0.32 CPU-seconds and the scoring 0.12, beside 0.66 for the rest of
the preparation. Running them beside the first read still delayed it by 0.2-1.1 s (medians, on an overloaded
machine). They now overlap the compression and the upload, and equal features skip the second encoding. The
remaining delay was not measured on a quiet machine.

## What is clearly worse

The paired DeLong interval covers the sampling of rows, but not the difference between two clean training
runs. `python -m benchmarks.quality.promotion DATA_DIR` runs cold jobs on a real deployment, each with its
own seed and bootstrap sample of the held-out table. Both runs below were stopped before their 30 jobs.

| Data | Comparisons | AUC difference | Interval below 0 | Interval below -0.002 |
|---|---|---|---|---|
| `mixed`, 12 members, before masking | 8 | -0.0021 to +0.0029 | 1 | 0 |
| `census-rare` | 8 | -0.0020 to +0.0009 | 2 | 0 |

So the rule has a tolerance of 0.002, which was fixed before these runs. It compares with the promoted
version only, so a series of small losses can add up. It judges AUC, also for a partial-AUC objective.

`warm_start_version = "latest"` selects the promoted version, so a refused model or a rollback does not seed
the next day.
