# Four faults around the revocation fetch of `enroll` (open)

**Found by** an independent model tester, on real processes.

| Symptom | Cause | Fix to try |
|---|---|---|
| A key that another operator revoked is certified under a new name | `has_earlier_enrollment` skips the fetch | Fetch for every `--request` |
| After an unused `--output` and a renewal of `admin`, the only replica's revocation cannot be repeated (one run) | `_is_replaced` takes the unused enrollment for a replacement | None known |
| A damaged `revocations.json` is said to be rebuilt, but `enroll` fails | The fetch writes only new serials | Write after a majority has reported |
| With an outdated roster, an unchanged key is reported as new | The message uses the roster's key | Compare with the stored certificate |

**Test.** `tests/known_issues/test_enroll_fetch_limits.py`.
