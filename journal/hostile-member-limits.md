# Attacks that screening only limits (open)

**Found by** the project's attack grid and reviews. [noise-screen.md](noise-screen.md), [honest-members.md](honest-members.md)
and [masking.md](masking.md) have the measurements and the earlier attempts. No further fix was tried for 0.4.0.

| Symptom | Cause |
|---|---|
| Members regain weight while they attack, and can cost more than the goal of 0.005 AUC | Lowering a weight also removes the evidence for it |
| A small set removes a third of the recall at 0.1% | Screening and validation protect only the AUC |
| Some attackers stay unnamed | A gradient of ordinary size is no evidence |
| Colluding members with about four rows each lose their weight, but are not named | Not traced |
| A member with under 32 rows voids its group's scores unnamed | A masked histogram cannot be checked by itself |
| An honest holder of a pattern that the reference lacks falls to 1/16 of its weight, also if it is slow | Such a pattern resembles an attack |

**Tests.** Expected failures in `tests/known_issues/test_hostile_members.py` and `test_small_members.py`.
