# The dashboard hid members' findings, and ignored taps

- **Found by:** an independent model tester.
- **Symptom:** A member with a data finding was named as `pending`. One that was excluded in 98 of 120 versions had a green
  badge, and the filter `excluded` missed it. On a phone, a tap on a chart did nothing, and tables hid rows without a sign.
- **Cause:** The banner, the badge and the filter read only the final status. A chart handled only pointer moves, and
  forgot its point when the finger was lifted.
- **Fix:** The banner and the table share one list of members. Each action of screening has a badge that the filter finds.
  A chart keeps a touched point. A table with more rows has a shadow, and that of the models never scrolls. Orange text
  is darker, the tab's title names the job, and the stale banner has its own sentence.
- **Cost:** None.
- **Test:** `tests/coordinator/dashboard/test_browser.py`. The shadow was checked only in screenshots.
