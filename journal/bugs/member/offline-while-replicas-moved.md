# Open: a member that was offline while all replicas moved cannot find them

- **Found by:** the review of the known issues. An independent model tester repeated it on real processes.
- **Symptom:** once the old machines have stopped, the member dials only addresses at which nothing answers.
- **Why it has no fix:** the member needs some address that outlasts the move, and it has none. It knows the archive's URL, but that store holds
  the held-out tables, so no member may have its credentials. Host names that move with the replicas, or one old machine that keeps running, avoid it.
- **Test:** the expected failure in `tests/known_issues/test_replica_procedures.py`.
