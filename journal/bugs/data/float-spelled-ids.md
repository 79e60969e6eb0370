# An ID that was written as a float missed its chargeback

- **Found by:** an independent model tester.
- **Symptom:** One empty ID makes pandas hold a column as floats, and writers then give `40000000002,0` or
  `4.0000000002e+10`. A member with 100 fraud and 2,900 legitimate rows trained on 100 and 3,000.
- **Cause:** `hash_ids` normalized only `17.0` and Java's `1.0E7`.
- **Fix:** With the spec's `expands_float_ids`, sampling, reserved rows, the report filter and the notes of trained rows
  hash these spellings as their integers. The table's own hashes never
  change. Each note records the flag. Members of 0.5.0 ignore it, and keep the bug for their own files.
- **Rejected, by reasoning:** Changing the hash for everyone. A table with such IDs would move trained rows into the
  report of a warm start, members of 0.5.0 would miss its report filter, and stored notes would miss their rows.
- **A held-out table with such IDs** at first turned the flag off, because members of 0.5.0 seemed to need that. But only the
  split rule must keep the spelling, which its `keeps_float_ids` now says. The report filter has both hashes of each such
  ID, so it serves both releases. If it has no room for them, beyond 524,288 report rows, the flag stays off.
- **Cost:** A text ID takes 317 ns in place of 229, and a UUID 462 in place of 283 (the least CPU time of five runs on
  500,000 IDs). A member with an `id_column` reads its files once more.
- **Test:** `tests/data/encoding/test_float_ids.py` and `tests/member/test_trained_rows.py`.

## A split by such IDs

- **Found by:** another independent model tester, who saw that the replaced test exempted this case. With `has_member_rows = true`, a member with another spelling
  trained on half of the report's legitimate rows.
- **Fix:** members write each integer ID in the rule's `id_format` before they hash it. The job takes the one of four formats that keeps most of the table's hashes, and
  warm starts keep it. A report row must be reserved both as spelled and in that format, as with two time zones. So stored rules and members of 0.5.0 keep their hashes.
- **Rejected, by arithmetic:** always hashing the plain integer. Both rules then reserve a sixteenth of a table of pandas or Arrow, instead of a quarter.
- **Cost:** a table in none of the four formats, such as `4,000000000200000E+10`, has that smaller report. A member of 0.5.0 still needs the table's spelling.
- **Tests:** the last three of `tests/data/encoding/test_float_ids.py`.
