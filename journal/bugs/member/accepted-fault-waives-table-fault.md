# An accepted difference at the members waives a new fault of the table

- **Found by:** an independent model tester.
- **Symptom:** three of five members lacked most values of a column, and the operator promoted once. Then the held-out table lost 95% of
  that column. `job check` said that the job would not replace the model, but it was promoted.
- **Cause:** `review_promotion` gives the members' majority findings and the table's own findings the same keys.
- **Fix:** an accepted finding of the members is stored under a kind of its own, which covers no finding of the table.
- **Cost:** none. An acceptance that 0.3.0 stored still covers both until the next promotion.
- **Test:** `test_accepted_difference_at_members_does_not_waive_a_change_of_the_table`.
