# CI skipped the S3 tests without SeaweedFS

- **Found by:** a model that reviewed the tests.
- **Symptom:** Without micromamba, CI passed and had run no test of S3.
- **Cause:** `.ci/run` installed SeaweedFS only if it could, and the fixture skipped.
- **Fix:** The installation is unconditional. `.ci/run` sets `CI`, with which the fixture fails. The tests of Delta
  tables no longer skip, because deltalake is a development requirement. `.ci/run` also installs curl, without which the manual's procedures are skipped.
- **Test:** The fixture `s3_url`.
- **Cost:** None.
