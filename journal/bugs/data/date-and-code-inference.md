# Some dates became categories, and some codes numbers

- **Found by:** An independent model tester.
- **Symptom:** `01MAR2026` and `Sunday, March 1, 2026` were features. In a column of `Y`, `N`, `0`, `1` and `2`, `Y`
  equalled `1`.
- **Cause:** The date pattern required separators and allowed no weekday. Letters counted as booleans beside any
  integers.
- **Fix:** The pattern has those forms, a month's name after the year, and ISO's basic format. Letters beside integers
  other than 0 and 1 are codes.
- **Test:** `test_date_text_is_not_a_feature`, `test_letters_beside_other_integers_are_codes`.
- **Cost:** None known. A warm start keeps its parent's features.
