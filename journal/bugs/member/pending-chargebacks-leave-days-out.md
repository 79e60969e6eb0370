# Days whose chargebacks are pending are left out

- **Found by:** an independent model tester of the [fix for late chargebacks](chargebacks-count-for-their-arrival.md).
- **Symptoms:** with a delay of a week, a bank with one undated file of cases lost its seven newest days in every job, which 0.5.0 had used.
  A bank whose chargebacks arrive on business days still lost its newest weekend.
- **Cause:** a pending day was kept only if chargebacks had arrived on that very day, and if every later day was low too.
- **Fix:** a day that lacks labels is left out only with evidence. Either other files hold a later day's labels, or no labels arrived for longer than in any of
  the member's other gaps. Of 896 simulated windows with eight delays and four layouts, none has a fault. A member without chargebacks has the rule as before.
- **Failed:** taking a later day's whole fraud count as the evidence. Chargebacks of transactions that have left the window count for their arrival, so business
  days looked complete. With a median delay of 20 days, all 14 seeds had a fault.
- **Cost:** as in 0.5.0, a stopped feed into an undated file gives no fault.
- **Tests:** `test_days_with_pending_chargebacks_are_used`, `test_days_of_a_stopped_chargeback_feed_are_left_out`.
