# Large members never reported shared rows

- **Found by:** an independent model tester.
- **Symptom:** the report was 0.5% of the members' 120,000 fraud rows. No member reported `shared_rows`, and the next
  sample's job started warm.
- **Cause:** a member needed more matches than 1.4% of its rows, an upper bound on the filter's false matches.
- **Fix:** it uses the filter's exact rate, and reports its counts. The leader tests their sum too: see
  [trained-row-record.md](../../decisions/trained-row-record.md).
- **Rejected:** the rate of the whole filter. A large member samples the IDs with the lowest hashes, where a split by ID
  leaves the filter empty. That rate missed the measured count by over 3.5 standard errors in 7 of 8 cases.
- **Cost:** about 60 bytes per report. A member of 0.5.0 sends no counts, so only its finding counts.
- **Tests:** `tests/member/test_shared_rows.py`, `tests/rounds/state/test_shared_rows.py`.
