# A former leader's directory exported other weights under a reported version number

**Found by.** An independent model tester of the fix for [an omitted last commit](export-omitted-the-last-commit.md).

**Symptom.** A leader crashed with an uncommitted version 4. The other two replicas were recovered, and committed another version 4.
`export --replica --version 4` wrote the first one and exited with 0. Its scores differed from the reported version's by up to 0.36.

**Cause.** The export read beyond the stored commit index. Its warning said to use the file if the cluster had reported that
version, but the cluster had reported a different entry with the same number.

**Fix.** The export stops at the commit index again. One log cannot tell a confirmed last entry from a discarded one.

**Cost.** The omitted last commit is open again. That refusal ends when the replicas start, whereas a wrong model goes unnoticed.

**Test.** tests/client/test_export_after_crash.py.
