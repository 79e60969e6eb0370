# Correct days of reviewed alerts were left out as inverted

- **Found by:** an independent model tester of the members' checks. No release had the bug.
- **Symptom:** a unit exported 30 dated files of 400 reviewed alerts, of which 35% to 60% were confirmed. The two classes differed by 0.05 standard deviations in
  each column. `member --check` gave the fault `label_excess` for one or two days at 3 of 4 such units, and at none of 4 with a difference of 0.5.
- **Cause:** a day's classes are placed on the line between the other days' classes. If those are alike, that line is sampling error, and so are the positions.
  The [earlier fix](offset-labels-train.md) for this protected only files without a date.
- **Fix:** a dated day's fraud rows must also lie four median deviations of the other days' legitimate rows below those days' fraud rows. Each half of the days is
  measured on the other half's line. A file whose classes a column tells apart needs no such distance, as before.
- **Failed:** measuring the other days on their own line. That puts their fraud rows at 1 and understates the scatter, and 4 of 20 members without any signal still lost days.

The limit was chosen on seeds 100 to 139, in process. The second line has 5 or 14 days with 30 fraud rows each, whose classes differ by 0.3 to 0.6.

| Deviations | Before | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Of 200 correct units, those that lose a day | 78 | 23 | 7 | 2 | 0 |
| Of 240 inverted days, those that are left out | 203 | 201 | 198 | 193 | 175 |

- **Result, on seeds 500 to 539:** 4 of 200 units lose a day, against 90 before. The four units above keep all days.
- **Cost:** with a difference of 0.3, 44 of 80 inverted days are left out, against 57. With 0.6 or 1, all 160 still are. `member_faults --first-seed 200` gives its documented figures.
- **Test:** `test_dated_days_of_reviewed_alerts_are_used_if_their_classes_are_alike`.
- **An independent check,** in process, with 4 to 30 days of 1,000 rows: with 10 fraud rows a day, 20 of 36 inverted days are left out, against 21 before. With 3 or fewer, neither rule leaves one out.
