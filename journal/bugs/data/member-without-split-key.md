# A member whose `split_column` was empty trained on reserved rows

- **Found by:** an independent model tester.
- **Symptom:** with `has_member_rows = true`, that member trained on three quarters of its rows, whichever cards they
  had.
- **Cause:** the members' rule kept `id_column` as a second key.
- **Fix:** it has only the first key. Such a member now declines, and names the column.
- **Cost:** a member's rows without a card no longer train, as the manual says.
- **Tests:** `test_members_row_without_the_first_key_does_not_train`.
