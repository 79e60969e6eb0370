# A replica's failure adds more than 2 s (open)

- **Found by** model developers, in [the runs on three sites](../../decisions/three-sites.md).
- **Symptom.** With 30 members on virtual links of 1 Gbit/s, a leader that vanished after version 3 left 3.0 and 3.3 s between two commits, and a helper 2.9 s twice.
  A round takes 0.35 s.
- **Cause.** The failure detector's timeout is 1.6 s while a link is full or not yet measured, here until version 6. A leader then counts as failed after 1.6 to 2.4 s, and
  a helper after 2 s. The round is then repeated, because its masks belong to the lost epoch.
- **Not tried.** A shorter timeout on such links, because [slow links](../../decisions/slow-links.md) need it to keep their leader. The slow changes of the replicas were not examined.
- **Test.** `tests/known_issues/test_slow_links.py`.
