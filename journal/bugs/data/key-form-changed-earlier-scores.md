# Release 0.5.0 misread a new model in the held-out table's own spellings

> Superseded by [One interface for every kind of round](../../decisions/round-kinds.md).

- **Found by:** an independent model tester of the fix for [Unicode forms](hidden-value-unicode-forms.md).
- **Symptom:** `predict` of 0.5.0, which ignores `key_form`, gave other scores without a warning. If 30% of the table's
  rows were in half-width katakana, the AUC on such rows was 0.689, against 0.890 with a model of 0.5.0. If three
  merchants with `™` had 0.75% of the rows and a third of the fraud, it was 0.683 against 0.775.
- **Cause:** The limit of 1% for changed hashes counted only each value's most frequent spelling, and both classes
  together. A warm start did not check it again.
- **Fix:** `select_key_forms` applies the limit to the cells of each class, in every fit. A warm start prefers its
  parent's form. Both cases now give equal scores in both releases, with an AUC of 0.890 and 0.775.
- **Rejected, by reasoning:** A limit of 0, with which one `™` would keep a whole column in NFC.
- **Limit:** A member of 0.5.0 whose spelling is rare in the table still uses other buckets than upgraded members train.
- **Cost:** A table that mixes the widths keeps NFC, and learns each spelling separately (held-out AUC 0.8970 in place of
  0.8985). A warm start that changes the form learns the changed buckets again. On 1,000,000 rows, the selection takes
  0.03 s of CPU time for a column of ASCII names, and 0.33 s for katakana.
- **Test:** `test_release_without_key_forms_hashes_each_class_equally`.
