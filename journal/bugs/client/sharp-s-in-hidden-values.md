# A hidden value with `ß` did not match its upper case

- **Found by:** an independent model tester.
- **Symptom:** `STRASSE 99` scored as unknown if the held-out table had `Straße 99`.
- **Cause:** A digest hashes one character per position.
- **Fix:** A feature with `folds_sharp_s` hashes `ß` as `ss`, also in ONNX, so each value still has one digest. A fit
  sets it if the column has `ß` or `SS`, unless it inherits digests without it.
- **Test:** `tests/client/scoring/test_prediction_input.py`.
- **Cost:** A lineage of an earlier release needs a cold start to gain it. The spec publishes one more bit per column.
  Time not measured.
- **Inherited digests:** two fixes were rejected by reasoning. Replacing them in a warm start publishes two digests of one name, which together
  confirm a guess. Also trying `ß` for each `ss` multiplies the chance matches of such texts, and changes the scores of committed versions.
