# A truncated listing without a continuation token never ended

- **Found by** an independent model tester, with a proxy.
- **Symptom.** Arrow requested the first page forever. obstore, which listed the archive, took the page for the whole listing.
- **Cause.** Neither library checks the token, and neither can be stopped or shows the flag.
- **Fix.** `storage/s3_listing.py` lists sources and the archive with the standard library. A truncated page without a new token is an error.
- **Rejected.** A timeout cannot stop Arrow's thread. A process per listing would cost an import every 10 s. obstore [hangs after a fork](s3-clients-disagree.md).
- **Test.** `tests/data/storage/test_invalid_stores.py`. `test_s3_clients.py` checks its proxy, authority and retries, and one test has the signature of Amazon's documented example.
- **Cost.** The project signs one kind of request itself, and each page opens a connection. Only SeaweedFS was tested. A listing's error now has the store's code, such as `SignatureDoesNotMatch`.
