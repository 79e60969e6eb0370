# Each batch of a text ID kept its row group's dictionary

- **Found by:** an independent model tester.
- **Symptom:** A member took 3.0 GiB for 8 million rows of 6 columns, and `job check` 2.0 GiB for 4 million.
- **Cause:** Text is read as a dictionary. Arrow gives each batch a copy of all values so far, and one sampled row kept
  that copy.
- **Fix:** The reader continues with plain text in a column whose dictionary exceeds 32,768 values, and the sampler
  decodes what it keeps. For the held-out table, fitting uses one thread per eight columns, and two counts sort instead
  of calling `np.unique`.
- **Test:** `test_text_ids_take_no_memory_for_the_rows_outside_the_sample` and
  `test_held_out_table_keeps_no_copies_of_its_text_ids` in `tests/member/test_sample_memory.py`.
- **Cost:** One batch is decoded twice. The member now takes 496 MiB, and `job check` 769. A row still costs about 80
  bytes beside its cells, which the manual now says.
