# Local steps

**Question.** FeDXL saves rounds by taking several steps on each member. Does that help when a round
trip costs 80 ms?

A member with one class would move all of its scores in one direction, so each local step follows
the consortium's last gradient plus the change of the member's own gradient. The member returns its
mean class gradients along the path, and the coordinator steps as usual. Mean of two seeds, without
screening:

| Rounds | Local steps | Step length | mixed-300 | regional-300 |
|---|---|---|---|---|
| 40 | 1 | | .9258 | .9620 |
| 40 | 4 | 0.02 | .9251 | .9619 |
| 80 | 1 | | .9340 | .9708 |
| 80 | 4 | 0.02 | .9340 | .9694 |
| 80 | 4 | 0.1 | .9330 | .9697 |
| 80 | 4 | 0.5 | .9166 | .9685 |

Four steps need as many rounds as one. With about 4 ms per step on the largest member, 80 rounds
take 80 x (80 + 4) ms = 6.7 s with one step and 80 x (80 + 16) ms = 7.7 s with four, and the
broadcast nearly doubles. A round's progress comes from the coordinator's preconditioner, which a
member does not have, and a batch of 16-100 rows says little about the curvature. Sending the
preconditioner to members was not tried.

`local_steps` stays 1. With more, the shared scores are those of the first step only, so screening's
comparison of gradients with scores is approximate; that combination was not measured under attack.
