# The codes 120 and 201 have one hash

- **Found by:** an independent model tester, whose `evaluate --by` gave 999 segments for 1,000 values.
- **Symptoms:** on a cluster, a column had the frequent codes `0120` and `0201`, of which the second was risky. `job evaluate --by` counted the rows of both under `120`, and withheld `201`.
  `evaluate --by` merged them also in a column of plain integers. The model could not tell them apart, and had an AUC of 0.919, against 0.960 with `0121` and `0202`.
- **Cause:** the hash sums each character's MurmurHash3 times a factor, and the factor of position `i` is the MurmurHash3 of the text `i`. So the digit `d` at position `i` adds the same as the
  digit `i` at position `d`. Two texts collide if three or more of their first ten characters form such a cycle in opposite directions, as in `120` and `201`, or `T00453` and `T00534`.
  The integers under 1,000 have 1 such pair, those under 10,000 have 43, and those under 100,000 have 1,162.
- **Fix of the segments:** a segment's key is the text that would be hashed, and a listed value that matches only by the hash is rejected. Both commands then gave five segments, with the control's row counts.
- **Fix of the model:** a new feature has `has_long_hashes`. Its hash gets 22 more bits, from a second sum with factors of another seed. The low 31 bits, and so every bucket, stay the same.
  The 53 bits fit in the float64 state of the ONNX graph's loop. The tester's case now has an AUC of 0.960 in both spellings.
  - Release 0.5.0 ignores the field. So where two listed codes have one short hash, the spec lists the table's spelling and the plain code. Later releases read both as the first, and 0.5.0 members
    that write the plain code train the second input by themselves.
  - A warm start keeps its parent's field, because it must begin with the parent's scores.
- **Rejected:**
  - Other factors for all bits would change the scores of stored models, and the buckets of 0.5.0.
  - The field alone gave 0.5.0 an AUC of 0.873 on the table's own spelling (emulated), against 0.919 before.
  - Listing only the table's spelling would give that error to the 0.5.0 members that write the plain code (by reasoning).
- **Measured** on a cluster with real 0.5.0 members, one run per cell. Each cell is the AUC on new rows, before and after the fix. An asterisk marks a member of 0.5.0.

  | Table | Members | New release, padded | New release, plain | 0.5.0, padded | 0.5.0, plain |
  |---|---|---|---|---|---|
  | padded | padded, padded, padded | 0.920, 0.960 | 0.928, 0.960 | 0.920, 0.960 | **0.928, 0.921** |
  | padded | padded, padded, padded* | 0.919, 0.960 | 0.926, 0.960 | 0.919, 0.960 | **0.926, 0.914** |
  | padded | padded, padded, plain* | 0.919, 0.960 | 0.948, 0.960 | 0.919, 0.960 | 0.948, 0.960 |
  | padded | padded*, padded*, plain* | 0.919, 0.960 | 0.947, 0.960 | 0.919, 0.960 | 0.947, 0.960 |
  | padded | padded, plain, plain* | 0.917, 0.960 | 0.950, 0.960 | 0.917, 0.960 | 0.950, 0.960 |
  | plain | plain, plain, padded* | 0.908, 0.956 | 0.956, 0.956 | 0.908, 0.908 | 0.956, 0.956 |
  | plain | plain, padded, padded* | 0.914, 0.956 | 0.952, 0.956 | **0.914, 0.908** | 0.952, 0.956 |

  On the table's spelling, both releases gave equal scores in every run. The three bold cells are worse: 0.5.0 scores a spelling that the table lacks, and that it already misread or that no
  member of 0.5.0 trains. Before, the confused rows happened to move the other weights in its favour. The fix stays, because it gains 0.04 in most cells, and an upgrade removes that loss.
- **An independent tester's check** found three regressions, which are fixed:
  - `fedauc job evaluate --by` refused such a column with "two segment values are spellings of one value". Its default segments now have each matched value once.
  - With members padded, plain and padded*, 0.5.0 scored plain codes at 0.885, against 0.946 before. No member trained the plain inputs of either code. The first indicator of a hash now gets no second
    spelling, because 0.5.0 matches it by the hash. That mix then gave 0.952. The first bold cell became 0.954 and the second 0.949. The other three mixes with a padded table gave 0.960 (one run each).
    The third bold cell has no second spelling, and was not run again. Lookup values keep both spellings, because a warm start reorders them.
  - A warm start without `features.public` took the plain spelling of a frequent code for a rare value, and dropped it.
- **That check also showed:**
  - The 19 stored models of releases 0.1.0 to 0.5.0 give the same bits as before in `predict` and in ONNX, on respelled cells.
  - Both ONNX forms equal `predict` for 24 fitted specs, on about 3,500 random texts each. Two warm starts of each kept the scores, except for non-ASCII texts in 4 of the 48, whose `key_form` changed.
  - A deployment of 0.5.0 trained through an upgrade of the replicas and half of the members. The operator's client of 0.5.0 exported a new model in both formats. Its warm start dropped the field (AUC 0.961).
  - On `card_window`, four alternating runs each: a submission took 4.9 to 5.5 s before and 4.9 to 5.4 s after. A member with 1.1 million rows used 2.9 to 3.6 s of CPU time until it joined, and 2.2 to 3.5 s after.
  - The two changed tests of `test_key_forms.py` still fail if `MAX_REHASHED_SHARE` is 1.
- **Left:** 0.5.0 reads a hidden code as the listed one of its pair, also in the table's spelling. Its encoded row then differs from the table's, so a report filter without `id_column` cannot
  match it (by reasoning; `test_release_without_long_hashes_reads_a_hidden_code_of_the_table_equally` shows the difference). Also stored models and their warm starts, `[[features.spec]]` without the field, and 0.5.0 on another spelling. A spelling is not listed if the spec is at its limit of inputs or lookup
  values, or if a warm start has inherited the code. Hidden values still share buckets.
- **Cost:** at most one more input for each such code that the table does not write plainly. The best CPU times of ten runs, on a loaded machine, before and after:
  42 and 58 ms to match 200,000 distinct ASCII texts, 302 and 371 ms for 50,000 other ones, and 40 and 45 ms for 10,000 hidden values in ONNX (0.11 and 0.14 ms for one).
- **Tests:** `tests/data/features/test_long_hashes.py`, `tests/data/encoding/test_segments.py`, and for a stored model the expected failure `test_code_is_not_scored_as_one_with_rotated_digits`.

A second independent model tester repeated the upgrade of a deployment of 0.5.0 after those repairs. Five jobs were promoted, and an evaluation listed each code once.
On the three newest models, both releases had an AUC of 0.960 to 0.961 with either spelling. Single scores of plain codes still differ between the releases.
