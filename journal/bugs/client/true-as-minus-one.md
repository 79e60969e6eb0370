# True, written as -1, scored as false

- **Found by:** an independent model tester.
- **Symptom:** Access and VBA write true as -1. 540 of 3,000 scores differed, with no message.
- **Cause:** A number below the first knot encodes as that knot. A first fix only warned, and missed rare flags because
  it read a quantile.
- **Fix:** -1 is also a common code for unknown, so it has no single reading. Scoring checks every cell of a 0/1
  feature, and refuses a table that has -1 and no 1 there. Beside 1, it warns. Members and ONNX graphs still read -1 as
  0.
- **Second fix:** an independent model tester found that a -1 which a warm start had learned as a level was refused too.
  The check read the inherited knots and a 512-row sample. It now skips a feature with -1 in `levels`.
- **Test:** `tests/client/scoring/test_prediction_input.py`.
- **Cost:** A table in which -1 means unknown is refused if none of its rows has 1. Time not measured.
- **ONNX:** A graph scores each row alone, and must equal `predict`, which reads -1 as 0 in a table that also has 1. So it cannot read -1 as true.
