# Waiting rounds

**Problem.** Every policy that applied a stale gradient made the Gauss-Newton prototype miss its
target. Final AUC with 10% of members late by 1-5 s:

| Policy | mixed-1000 | regional-300 | flights |
|---|---|---|---|
| Wait in rounds 16, 20, ..., 40; otherwise prompt members only | .9354 | .9734 | .8996 |
| Never wait | .9316 | .9239 | .8961 |
| A late update counts once, with weight `sqrt(1 + missed)` (the previous rule) | .9286 | .9578 | .8936 |
| Cached gradients (SAG) | .8968 | .8672 | .8097 |
| Cached, corrected by the curvature (CIAG) | .8913 | .9454 | .8495 |

So an update counts only in the round of its base version. The prototype assumed that slow members are
idle when a waiting round opens. The protocol has to arrange that.

| Option | Reasoning (not measured) |
|---|---|
| Send every member the newest model whenever it answers | A slow member is always busy. Among 100 of them, one has just started, so a waiting round takes twice the largest delay. |
| Push the waiting round's model, and let the member abandon its work | Exact for a simulated delay, which is a timer. A real member is slow because of its link or its CPU, and cannot recall an upload. It would also spend its link on updates that all expire. |
| **Withhold the models of prompt rounds from slow members** | Chosen. It also removes their traffic. |

Withholding needs three rules, each with a test:

- One late answer after a prompt one does not make a member slow. Otherwise a lost packet would keep
  a large member out until the next waiting round.
- Time spent on reading files is not a delay. The largest members read longest.
- A prompt round without a quorum invites the slow members. Otherwise an outage of prompt members
  would stop a job that has a quorum.

A waiting round's bound is twice `slow_member_timeout_seconds`, because a member that has not yet been
recognized as slow must first finish an older model.
