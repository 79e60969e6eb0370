# An excess of fraud labels trained, and days after an attack did not

- **Found by:** independent model testers.
- **Symptom:** A file with 36% fraud labels instead of 5% trained, and was left out once corrected to none. At a region
  that rarely has fraud, every day without fraud after a real attack was left out.
- **Cause:** No rise of fraud was a fault. A file without fraud had to match its predecessor's count, even if it held
  another day.
- **Fix:** An attack adds rows, and wrong labels replace legitimate ones. So it is a fault if a partition of the usual
  size has 25% fraud, five times every baseline's share, and fewer legitimate rows than any baseline. With another row
  count, a predecessor's fraud counts only up to the window's median share.
- **Test:** `tests/member/test_label_excess.py`. `test_label_fault_lasts_until_the_labels_are_repaired` now requires an
  excess to be left out.
- **Cost:** An excess under 25% still trains, with a finding. An attack of that size on the quietest day, or in an
  export with a fixed row count, is a fault. Where the median file has under 13 fraud rows, a file that loses its labels
  and gains a row is missed, as in 0.3.0.
