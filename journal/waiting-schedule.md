# When a round waits for slow members

## Problem

Every way of applying stale gradients ruined the Gauss-Newton step. Final AUC in the prototype, with 10% slow members:

| Policy | mixed-1000 | regional-300 | flights |
|---|---|---|---|
| Never wait | .9316 | .9239 | .8961 |
| A late update counts once, with weight `sqrt(1 + missed)` | .9286 | .9578 | .8936 |
| Cached gradients (SAG) | .8968 | .8672 | .8097 |
| Cached, corrected by the curvature (CIAG) | .8913 | .9454 | .8495 |
| Wait in rounds 16, 20, ..., 40 | .9354 | .9734 | .8996 |
| 20 prompt rounds, then 10 waiting rounds | .9359 | .9731 | .9005 |

A waiting round costs up to 5 s, so the question is where a few of them do most.

## Options

Jobs of 30 rounds with five waiting rounds, one seed, screening off. The slow members include the largest,
third and fifth largest fraud holders. Cells are the AUC lost against no slow members.

| Waiting rounds | flights | mixed-12 | regional-300 |
|---|---|---|---|
| 14, 18, 22, 26, 30 | .0033 | .0091 | .0019 |
| **26 to 30** | .0028 | .0064 | .0017 |
| 26 to 30, reference weight times `1 + 4 * absent share` | .0026 | .0096 | .0010 |
| 26 to 30, with a random 10% slow | .0016 | .0028 | .0003 |

Prompt rounds undo a waiting round: on mixed-12 the AUC fell between them. So the waiting rounds come
last. The reference rows stand in for absent members only by their own count, `n / (n + present rows)`.
A larger weight gained on regional-300 and lost on mixed-12, probably by overfitting them. They are enough
to come within 0.005 of pooled on regional-300 by about round 15 with no waiting round; without
them the prototype stayed at .9239.

Five rounds are too few when three of twelve members are slow, so the count is not fixed: the job waits
until the validation AUC is on a plateau again. That costs time where slow members matter, and nothing
where nobody is slow. Its costs: the 0.002 target comes later than with early waiting rounds (round 24
against 17 on regional-300), and a slow member is screened only in the last rounds.
