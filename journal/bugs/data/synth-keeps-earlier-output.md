# `synth` keeps a part of its earlier output

- **Found by:** an independent model tester.
- **Symptom:** `test.parquet` of `bank_pilot` stayed beside a later `mixed`, and the next `bank_pilot` refused to replace it. `--days 2`
  kept `day_03`.
- **Cause:** a run deleted and recorded only its own preset's names.
- **Fix:** it also deletes what the marker lists, and the output of other day directories that have a marker, once the new output is
  complete.
- **Cost:** none.
- **Test:** `test_run_leaves_nothing_of_an_earlier_layout`.
