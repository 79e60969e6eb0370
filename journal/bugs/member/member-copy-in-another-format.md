# The same rows as CSV and as Parquet counted twice without a finding

**Found by** an independent model tester, by reading the code.

**Cause.** Copies were recognized by their checksums.

**Fix.** Two files with the same class counts and the same fraud rows are copies too. Files without fraud rows, or with over
4,096, are still compared by checksum. The rows of a copy still train: it is a finding.

**Test.** `test_copy_in_another_format_is_a_finding`.

**Cost.** Not measured; the hashes existed.
