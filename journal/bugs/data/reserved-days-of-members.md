# Members gave some rows another day than the table did

- **Found by:** an independent model tester.
- **Symptom:** with `has_member_rows = true`, rows of reserved days trained, or a member lost most of its rows without a
  finding.
- **Causes:** only an offset at the very end of a text was read. Members applied the table's order of day and month to
  dates of the other order. A `date=` directory won against the rows' own timestamp by its name, although a chargeback
  lies in a later directory than its transaction.
- **Fix:** offsets after `PM` or before a name, and zones such as `America/New_York`, count. A file with a date of the
  other order is left out with a finding. Of two columns with one range, the one inside the files is the key.
- **Rejected:** changing the key of a model whose members already apply the directory's date. They may lack the other
  column, or the consent to it. That case, and tables that have no other date, got the fix below.
- **Failed, for that case:** dropping a chargeback whose ID is in the sketch of a reserved day. A sketch recognized all
  such IDs with 50,000 rows a day, but 15% with 500,000 and 2% with 3 million, and those banks have most of the fraud.
  It was not built into the member.
- **Cost:** a file whose days are all up to 12 cannot show its order. The zones count only if the table has none:
  see [the table's zones](zone-names-move-stored-days.md).
- **Tests:** `tests/data/splitting/test_reserved_days.py`, `tests/data/encoding/test_days.py`.

## Chargebacks in a split by directories

- **Cause:** each file was filtered by itself. A chargeback in a reserved directory was dropped, so its transaction trained as legitimate. One in
  another directory trained, although its transaction was reserved.
- **Fix:** a file whose rows have its directory's day keeps its fraud rows, and a list of all its IDs (`splitting/directory_ids.py`). Each job
  gives a fraud row the day of the earliest directory that has its ID. Late labels now give exactly the rows of prompt ones. The notes of trained rows lack the
  reserved ones, which an evaluation must still count.
- **Rejected without a run:** reading the ID column of all files again in each job, which downloads the whole window. And reserving an ID if any of its directories is
  reserved, which needs only a quarter of the lists, but loses a quarter of the remaining fraud rows.
- **Cost:** 4 bytes of memory and cache for each row of such a file: 360 MB for 30 days of 3 million rows. An absent ID matches a file with a chance of 2^-24. Reading 4 million such rows took 4.8 to 5.5 s of CPU time, against 4.1 to 4.8 s (three alternating runs).
  The cache has format 5, so each member reads its files once more. Members of 0.5.0 keep the bug.
- **No fix is possible** for a chargeback whose transaction is not in the member's files, because only its directory then has a date. If the held-out table
  itself dates fraud by its arrival, the report filter keeps those rows from training, and its matches end the warm starts. That was not run.
- **Tests:** `tests/data/splitting/test_directory_ids.py`.

### Independent check

- **A regression, fixed:** each file searched for the fraud IDs of all files. With 3,000 files and 120,000 fraud rows, a job from the cache took 13 to 15 s of CPU time, against 1.0 to 1.2 s before the fix.
  A small file now searches for its own IDs, which takes 1.8 to 1.9 s (two runs each; `test_file_of_any_size_finds_exactly_its_keys` checks the result, not the time).
- **False matches grow with the files:** in that source, the fraud rows were 3 fewer than 91,713.
- **Upgrade:** one cluster ran warm jobs with release 0.5.0, then with its members and new replicas, then with members before and after the fix on the same cache directory. Only the last reported no `shared_rows`.
  With IDs as `17.0` or `17,0` in the table and integers at the members, every job stayed warm. NumPy's `%.18e` in both widened the interval of an AUC difference from about .005 to .020, as the smaller report implies.
- **A second check** compared the faster search with the earlier one on 3,000 generated sources, with empty files and adjacent keys. The results were equal.
  A member process with 30 directories of 1.5 million rows had a peak memory of 528 and 537 MiB, against 319 MiB before it matched IDs (one run). That is 5 bytes per row. It used 46 s of CPU time, against 39 s.
