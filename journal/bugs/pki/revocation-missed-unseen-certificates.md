# A confirmed revocation missed certificates that the operator had not seen

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** independent model testers.

**Symptom.** A member was renewed, and another operator called `Cluster.revoke(list_serials(...))`. The member trained in the next job.
With an older `roster.json`, `revoke` printed "revoked", but a later certificate of an operator, a worker host or a stopped replica still connected.

**Cause.** A revocation was a list of random serials. Certificates are issued offline, so neither the log nor an older roster has them all.

**Fix.** A certificate states its issue time in milliseconds, which is 0 in those of earlier releases. A revocation adds a cutoff for
the name, encoded as negative serials that the existing lists carry (`fedauc.pki.cutoffs`). The serials that the roster or the log has are still revoked.
Both times are the operator's clock, raised above every cutoff that is already known.

**Clocks.** Without communication, only a clock orders an enrollment and a revocation. The deployment already requires synchronized clocks.
With one current `consortium/operator`, the order holds with any clock, and a replica's clock never counts. Otherwise the order can be
wrong for two commands that are closer together than the difference of their clocks.

**Failed attempt: generation counters.** Each name had a counter, `revoke` covered its current value, and `enroll` took the first value that
its directory did not know as revoked. An independent model tester found two regressions and two misses:

| Case | Result |
|---|---|
| A total restore with an older operator backup | The new replica certificates were already revoked: no leader, or members refused them |
| Another operator revoked `admin` | The refused directory could not learn of it, so each `enroll admin` issued a revoked certificate |
| `enroll` after an unconfirmed `revoke`, then another operator's revocation | It missed the higher generation |
| `revoke` after a restore of older backups | The same |

**Rejected.**

- Revoking the key covers renewals, but no later key.
- Recording the serials that connect misses a certificate that has not been used yet.
- One 64-bit serial cannot hold a time and a collision-free hash of the name.

**Tests.** `tests/cli/test_revocation_order.py` (the first three cases, and random backups and clocks), `tests/cli/test_stale_roster.py`,
`tests/pki/test_cutoffs.py`. Two tests that compare whole revocation lists now expect the cutoffs too.

**Open**, in `tests/known_issues/test_certificates.py`: a wrong clock together with a stale roster. And, as in earlier releases, `enroll`
certifies a revoked key again if its directory has not learned of the revocation, and it [reaches no majority](enroll-certified-a-revoked-key.md).

**Cost.** A revocation adds about 20 serials, at most 45, to every party's list; a repetition adds fewer. A replica sends the list to each member
that connects, at 9 bytes per serial. While the roster lists a revoked member, a submission also asks each replica for its status, for up to 2 s.
Certificates, `roster.json` and enrollments have a new optional field.
