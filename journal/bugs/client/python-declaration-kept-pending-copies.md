# A declaration through the Python API left the authority's record of a copy

- **Found by** an independent model tester.
- **Symptom.** After an unfinished `reconfigure`, the operator deleted the copy and called `Cluster.erase_tables(before, True)`. Every replica was complete, but `fedauc erase` kept naming that copy, and exited with 1.
- **Cause.** Only the command cleared `pending-copies-1.json` in `consortium/operator`.
- **Fix.** `erase_tables` clears it, once the erasure is committed.
- **Rejected.** Comparing that record with the log's declarations, as the replicas do. It would also cover a declaration by another operator. But the authority can miss a forced generation,
  and with it the shortening of the log, so a copy could then stay listed after every declaration. After another operator's declaration, the error still names the remedy.
- **Cost.** None.
- **Test.** `test_declaration_through_the_python_api_covers_the_authoritys_record`.
