# Four faults around the revocation fetch of `enroll`

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A key that another operator revoked is certified under a new name | `has_earlier_enrollment` skips the fetch | Fetch for every `--request` |
| After an unused `--output` and a renewal of `admin`, the only replica's revocation cannot be repeated | `_is_replaced` takes the roster's unconfirmed serials for a replacement's report | Only stored serials that the roster has not revoked are evidence |
| A damaged `revocations.json` is said to be rebuilt, but `enroll` fails | The fetch writes only new serials | Write after a majority has reported |
| With an outdated roster, an unchanged key is reported as new | The message uses the roster's key | Compare with the stored certificate |

**Cost.** A first enrollment with `--request` waits 2 s for silent replicas.

**Test.** `tests/cli/test_enroll_fetch_limits.py`.
