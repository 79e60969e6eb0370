# A confirmed revocation missed certificates that the operator had not seen

**Found by** independent model testers.

**Symptom.** A member was renewed, and another operator called `Cluster.revoke(list_serials(...))`. The member trained in the next job.
With an older `roster.json`, `revoke` printed "revoked", but a later certificate of an operator, a worker host or a stopped replica still connected.

**Cause.** A revocation was a list of random serials. Certificates are issued offline, so neither the log nor an older roster has them all.

**Fix.** A certificate has a generation, which is 0 in those of earlier releases. A hash of the role, the name and the generation is a
negative serial, which the existing lists carry. The leader returns the name's first unrevoked generation, and `enroll` issues the first
that its directory does not know as revoked. `revoke` sends the roster's generations first, because that needs no leader. It then
cannot tell whether they were revoked already, so it also revokes the next one, unless the roster has a replacement in it.

**Rejected.**

- Revoking the key covers renewals, but no later key.
- Recording the serials that connect misses a certificate that has not been used yet.
- A cutoff time depends on the clocks of two machines, and a wrong one lets a certificate survive.

**Tests.** `tests/cli/test_stale_roster.py`. Two tests that compare whole revocation lists now expect the generation serials too.

**Cost.** If the authority's directory does not know of a name's revocation, `enroll` issues a certificate that is already revoked;
before, it certified the revoked key again. Any contact with the cluster corrects the directory, and `job submit` names such members.
`tests/known_issues/test_certificates.py` shows that case.
While the roster lists one, a submission also asks each replica for its status, for up to 2 s.
`revoke` commits two entries instead of one, so a running job can repeat two rounds. Certificates, `roster.json` and
enrollments have a new optional field. Time was not measured.
