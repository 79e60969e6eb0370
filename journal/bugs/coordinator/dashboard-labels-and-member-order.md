# The dashboard overprinted two labels, and listed an attacker below data findings

**Found by** a model that took the manual's screenshot of a job with a leader crash and a boosting stage.

| Symptom | Cause | Fix |
|---|---|---|
| "leader 1" and "boosting" were printed over each other | A job now has up to 175 versions, so its first 30 share a sixth of the axis | A label takes the first row in which it overlaps no earlier one |
| The one member with a screening finding was not in the first screen of the table | It had the same rank as twelve members with data findings | A screening finding ranks higher |

**Tests.** `test_labels_of_close_markers_do_not_overlap` and `test_screening_findings_are_listed_before_data_findings`.

**Cost.** None known.
