# Dashboard

**Problem.** The dashboard is needed most when the cluster is unhealthy, and it must not slow
consensus: followers start an election when the leader's event loop stalls for 0.4 s.

| Option | Verdict |
|---|---|
| A separate process that uses the operator API | Not built. Only the leader answers, so it would be blank without a majority, and it would hold an operator's key |
| A thread in the replica | Not built. It would need locks around the replicated state, and competes for the GIL anyway |
| In the replica's loop, with bounded work | Chosen |

Nothing is computed until a viewer asks. A view reads at most 513 versions, sleeps twice each read's
duration, stops after 1 s, and caches what it read. Each replica fetches the others' `/status`, so a
follower's page also shows why the leader waits.

Latency of a status request on the control port, while the same replica served its first views of a
300-version and a 150-version job. Three replicas on two shared cores, one run each:

| | Median, ms | Maximum, ms |
|---|---|---|
| Idle | 0.3-0.4 | 1.5-2.3 |
| Serving first views | 0.5-0.8 | 12-21 |

A first view took 0.4-1.05 s (twice it returned about 230 of 300 points, and the next view the
rest). A cached view took 30-40 ms.

**Authentication.** Client certificates are awkward to install in browsers, and the only suitable
role, operator, can cancel jobs. A generated password over TLS gives viewers no other right, and
Prometheus supports it. Its cost: one password for all viewers.

**Charts** are about 100 lines of SVG code. A chart library would have to be bundled into every
report file. Text enters the page only as text nodes, and the content security policy allows only the
bundled script; the browser tests put markup in every name and reason.

**Listener.** aiohttp's own listener fixes the TLS context and does not bound idle connections,
which could use up the descriptors that the log needs. The dashboard uses the transport's `Listener`.

## False statements, and their causes

| What the page said | Cause | Change |
|---|---|---|
| Exclusion counts that were too low above 512 rounds | They were counted from the plotted sample | They come from the job's report, which reads every version once. Until then the table says so |
| Healthy peers were unreachable | A replica fetched their `/status` with its own password | Status travels on the consensus connections. Showing "wrong password" would have left the leader's waiting reason hidden |
| `?job=999` showed the newest job | A fallback | An error banner |
| A better model had the lower AUC | The jobs had different held-out tables | Each AUC names its table, and jobs are compared by the paired change on the same rows |

**Refreshes** replaced every element, which dropped the focus, the hover and a click between its press and release.
Skipping unchanged panels would not help during a job. The page now patches nodes in place, in 30 lines, with rows
keyed by their first cell, so that a new job does not move the focus to another link.

**The AUC axis** leaves out the early versions that are more than 0.02 below the best, but never the later half.
A fixed window alone would hide most of a short job, and any collapse after the peak.
