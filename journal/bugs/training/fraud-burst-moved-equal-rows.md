# A burst of equal fraud rows moved all other equal rows

- **Found by:** an independent model tester of the daily workflow.
- **Symptom:** 40% of a table's legitimate rows were one fare. After one card added 120 equal fraud rows, all fares went into one part,
  and the recorded AUC was 0.838 against 0.890 on all rows.
- **Cause:** frequent fraud rows that equal no legitimate row were taken for a faulty join, which stopped the even division in the whole table.
- **Fix:** only those fraud rows stay together. The whole table counts as multiplied only if most of its distinct fraud rows are frequent.
- **Not built:** a flag in the stored rule. A sliding window would inherit the old rule for ever, and with it the fault.
- **Test:** `test_burst_of_equal_fraud_rows_moves_no_other_row`. In the tester's case no row moves.
- **Cost:** if an earlier model's table had such a burst, its other frequent rows are now divided, like new transactions with the same values.
  So are the legitimate copies of a join that multiplied a minority of the table over 32 times.
- **Open:** a burst is still divided while most frequent fraud rows equal legitimate ones, so its own rows can move when it grows.
