# Members drop weekends whose chargebacks arrive on Monday

- **Found by:** an independent model tester.
- **Symptom:** transaction files had the label 0, and chargebacks repeated their IDs in a file of the next business day. Every member left out its
  weekends as "days lack labels". The model had 0.26% false positives on weekends and 0.05% on business days.
- **Cause:** the rule against lost labels counted each fraud row for the date of its own file.
- **Fix:** a fraud row counts for the file that has its ID as a legitimate row, by the files' ID sketches. A large file's sketch is a sample, so a run of days
  must be expected to have 20 fraud rows in it. A file that holds other days' chargebacks is never left out. The newest days may still await their
  chargebacks, so for them the count by arrival is a lower limit.
- **Failed:** subtracting each matched row, scaled by its sketch's share, from the file of its arrival. The remainder's noise exceeded a tenth of a day's
  count, which broke up runs of low days. The subtracted share now comes from the file's own keys within the range of all sketches.
- **Cost:** one search of the fraud keys for each sketched ID, in each job.
- **Tests:** `test_chargeback_counts_for_the_day_of_its_transaction`, `test_member_keeps_days_whose_chargebacks_arrive_in_a_later_file`.
