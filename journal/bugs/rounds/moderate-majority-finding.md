# Rule 4 ignored a shift that every member reported

- **Found by:** an independent model tester.
- **Symptom:** all members had 0 in half of a column's cells. The report said so, and the job was promoted.
- **Cause:** the rule used only findings that affect 60% of the rows, although the manual names all.
- **Fix:** every finding of a majority is a fault until an operator promotes such a job. A moderate difference has its
  own key, so accepting it does not accept a gross one.
- **Cost:** a consortium with a lasting moderate difference needs one `fedauc promote`, also after the upgrade.
- **Tests:** `test_accepted_difference_is_refused_again_once_it_becomes_gross`. One case of
  `test_table_is_at_fault_if_most_members_differ_from_it_in_the_same_way` had asserted the promotion, and now asserts
  the refusal.
