# Members declined an unchanged job with long codes after an upgrade

- **Found by:** an independent model tester, in the [fix for long codes](long-codes-count-as-constant.md).
- **Symptom:** After an upgrade from 0.3.0, a member without `terminal_id` and one whose handwritten consent lacks it declined.
  The job was not promoted. Consent that a job pinned has the column.
- **Cause:** 0.3.0 ignored the column as constant. It is now a required feature.
- **Resolution:** The code is unchanged, because ignoring the column was the bug. The changelog's upgrade step applies:
  get the members' consent, or list the column in `features.ignore`. Only the latter helps a member without the column.
  Long `card_code` and `customer_code` columns become features too, with the indicators, lookups and hidden values of short codes under those names.
- **Test:** `tests/data/fitting/test_categories.py`.
- **Cost:** Without that step, those members still decline.
