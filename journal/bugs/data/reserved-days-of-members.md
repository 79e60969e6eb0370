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
  column, or the consent to it. That case stays a known issue, with tables that have no other date.
- **Failed, for that case:** dropping a chargeback whose ID is in the sketch of a reserved day. A sketch recognized all
  such IDs with 50,000 rows a day, but 15% with 500,000 and 2% with 3 million, and those banks have most of the fraud.
  It was not built into the member.
- **Cost:** a file whose days are all up to 12 cannot show its order. The zones count only if the table has none:
  see [the table's zones](zone-names-move-stored-days.md).
- **Tests:** `tests/data/splitting/test_reserved_days.py`, `tests/data/encoding/test_days.py`.
