# A grandparent's `reference` rows became report rows

- **Found by:** an independent model tester.
- **Symptom:** a held-out table included the `reference` table of the job before the last. The job started warm, and
  1,017 of its 1,531 report fraud rows had trained an ancestor.
- **Cause:** each job replaced its parent's hashes of trained rows, and no split rule covers a `reference` table.
- **Fix:** a second section keeps the hashes of all ancestors' `reference` tables. A full section is a uniform sample,
  and its matches are scaled up.
- **Rejected:** merging all hashes. The split rule already covers held-out rows, and a growing set of value hashes would
  match more rows by chance, and so end long chains. A new field would make a client of 0.5.0 refuse the model.
- **Cost:** up to 512 KiB more in the record of a job that descends from one with a `reference`.
- **Tests:** `tests/data/splitting/test_trained_hashes.py`.
