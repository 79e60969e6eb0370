# Reading zone names changed the days of stored rules and of older members

- **Found by:** an independent model tester of the fix.
- **Symptom:** the table and members of 0.5.0 had timestamps like `...-05:00[America/Lima]`. After the operator's
  upgrade, the daily job started cold, and every later job had `has_member_rows`, because members trained on reserved rows.
- **Cause:** [the fix](reserved-days-of-members.md) gave a stored split rule a new meaning. The client read such a row's
  day in UTC, but the parent's job and members of 0.5.0 had read the day that it spells.
- **Fix:** the new reading is a field of the rule, which older members may ignore. A job with `has_member_rows` sets it
  if it changes no day of the table, and its warm starts keep it.
- **Rejected:** setting it in every new rule. Members of 0.5.0 would then either decline the job or train on reserved rows.
- **Cost:** a table with named zones kept its local days, so members in UTC differed from it, as in 0.5.0, until
  [the rule got a zone](table-with-a-named-zone.md).
- **Test:** `test_table_with_named_zones_keeps_the_days_of_release_0_5`.
