# Renewal without deliveries

**Problem.** `enroll --roster` gives all members one expiry, and nothing announced it: with one day left, no command, log or metric said so.
A renewal took 2 s for 300 certificates, and then 300 manual deliveries.

| Question | Options | Choice |
|---|---|---|
| Who signs | Replicas, or the authority at its next submission | The authority. A replica that signs could impersonate the helper and unmask updates |
| Whom it believes | The leader's word on who is connected, or a signature by the member's current key | The signature. Otherwise a replica could obtain any member's certificate |
| Same key or new key | The same key needs no allowlist entry, but a copied key then works for ever | A new key. A copy is refused after a year, or locks out the bank, which then notices |
| Its tokens | All that the authority knows, as `enroll` lists, or only the requester's | The requester's. An outdated authority then cannot undo a revocation, by construction |
| The queue | Log records, or replicas' memory | Memory and a cache file. The member repeats its request on each connection, so nothing needs a commit |
| Two files to replace | A recovery step at start, or a loader that accepts `next-key.pem` | The loader. Replacing the certificate is then the single commit point, also for `member --check` |
| When | Half of the lifetime, or a fixed 60 days | 60 days, twice the warning period. The lifetime is at least 90 days, or a short certificate would be renewed at every job and reach the limit of 1,000 tokens |

## Cases that the first design missed

- After `enroll --output` for a lost key, its finder could renew and connect first, which would block the replacement. The authority therefore renews only the lineage of the newest enrollment.
- A certificate with tokens was exempt from 0.4.0's cutoffs. Now only one that lists `NO_KEY` is, which a renewal inherits but never adds.
- A forced restore assumes that each later key has connected. For an undelivered renewal that would lock the member out, so those keys are exempt.
- A renewal first updated the member's enrollment, as `enroll` does. With a roster from a backup, the new serial then restored old models and ceilings in the log, so a bank that had left a model trained it again. A renewal now only adds a certificate.
- A mounted secret returns after a restart, when its key is already retired. A member therefore keeps a key that is read-only, a link, or apart from its state directory, and only its certificate is renewed. Storing a new key in the state directory would lock the member out whenever that volume is lost.

Warnings use the certificates that holders present, not the roster: a certificate that was issued but never delivered must still warn.
