# A truncated listing without a continuation token never ends

> Superseded by [One S3 client](../../decisions/one-s3-client.md).

- **Found by** an independent model tester, with a proxy.
- **Symptom.** Arrow requested the first page forever. obstore, which listed the archive, took the page for the whole listing.
- **Cause.** Neither library checks the token, and neither can be stopped or shows the flag.
- **Fix for the archive.** A short listing made `export --archive` read an older state, and hid a gap from the check before a restore. The listing now continues
  after its last name until it adds none, which costs one more request. A leader that keeps writing could prolong that for ever, so it also ends at the first entry
  that a search by index found absent. Tests: `tests/deployment/test_archive_store.py`.
- **Open for sources.** A real attempt was landed and removed again (f9511125). It listed sources and the archive with the standard library, and refused a truncated page without a new token.
  That worked against SeaweedFS, and reproduced the signature of Amazon's documented example.
- **Why it was removed.** It put the project's own request signing in front of every real store, and no test reaches Amazon S3 or another vendor. The bug needs a store that violates the specification.
- **Rejected.** A timeout cannot stop Arrow's thread. A process per listing would cost an import every 10 s. obstore [hangs after a fork](s3-clients-disagree.md).
- **Test.** `tests/known_issues/test_object_stores.py`.
- **Independent check.** On SeaweedFS behind a proxy that cut each listing to four names, `export --archive` wrote the newest version. A restore named a deleted entry, and succeeded once it was back.
  A listing of 2,300 entries takes 4 requests, or 34 without tokens. Seven kinds of foreign names in `entries/` changed no result.
