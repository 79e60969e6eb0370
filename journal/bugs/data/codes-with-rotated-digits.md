# The codes 120 and 201 have one hash

- **Found by:** an independent model tester, whose `evaluate --by` gave 999 segments for 1,000 values.
- **Symptoms:** on a cluster, a column had the frequent codes `0120` and `0201`, of which the second was risky. `job evaluate --by` counted the rows of both under `120`, and withheld `201`.
  `evaluate --by` merged them also in a column of plain integers. The model could not tell them apart, and had an AUC of 0.919, against 0.960 with `0121` and `0202`.
- **Cause:** the hash sums each character's MurmurHash3 times a factor, and the factor of position `i` is the MurmurHash3 of the text `i`. So the digit `d` at position `i` adds the same as the
  digit `i` at position `d`. Two texts collide if three or more of their first ten characters form such a cycle in opposite directions, as in `120` and `201`, or `T00453` and `T00534`.
  The integers under 1,000 have 1 such pair, those under 10,000 have 43, and those under 100,000 have 1,162.
- **Fix of the segments:** a segment's key is the text that would be hashed, and a listed value that matches only by the hash is rejected. Both commands then gave five segments, with the control's row counts.
- **Left:** the model. An exact listed text matches correctly. Another spelling of it can match the other code, an unlisted code can match a listed one, and two hidden ones share a bucket.
  - Other factors would change the scores of stored models.
  - A field of the feature could select a second hash for listed values, but members of 0.5.0 must keep training and scoring, so they would ignore it. The control's model, with its risky code
    scored as the safe one as they would, had an AUC of 0.873. That is below the 0.919 that they get today, so this was not built.
  - Listing the table's own spelling would move the error to the members that write the plain code.
  - A release that no longer supports 0.5.0 can give new features factors from another seed.
- **Cost:** none measured. A segment's first spelling is normalized once more.
- **Tests:** `tests/data/encoding/test_segments.py`, and the expected failure `test_code_is_not_scored_as_one_with_rotated_digits`.
