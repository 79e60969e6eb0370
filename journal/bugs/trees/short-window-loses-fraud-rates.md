# A large job discards the merchants' fraud rates if the members' window is short

- **Found by:** an independent model tester.
- **Symptom:** members held four days, the table two weeks, and merchants stayed compromised for ten days. The next day's AUC was 0.902 with fraud
  ceilings of 149,940, and 0.868 with 150,000.
- **Cause:** a rate was used only if it kept 70% of its separation on the step rows, most of which are older than such a window. It kept 53%.
  The limit was chosen for networks with lookup weights, and a large job has nothing else that rates a merchant.
- **Fix:** without lookup weights, every significant rate is used. If it keeps the share `s` below 70%, all but `s / 0.7` of each fold's values
  exchange their rates with a value of similar frequency. The training rows then have fraud at unremarkable merchants, as new rows do, and the
  legitimate rows' distribution over the rates is unchanged.

Next-day AUC of single runs in process, with a window of three days, 100,000 fraud rows and 400 compromised merchants of 20,000. These are tuning runs.

| A compromise lasts | Network | Rate dropped, as before | Used in full | Weakened by `s / 0.7` | Weakened by `s` |
|---|---|---|---|---|---|
| Ten days (`s` is 0.53) | Without lookup weights | .8720 | .9066 | **.9060** | |
| | With them | **.9048** | .9062 | | |
| One day (`s` is 0.31) | Without lookup weights | .8660 | .8439 | **.8577** | .8600 |
| | With them | **.8545** | | .8464 | .8477 |

On two new seeds with compromises of ten days and windows of 3, 7 and 30 days, the job without lookup weights then had the higher AUC, by .0009 to .0028 in cold starts, and by
.0007 to .0037 in warm starts.

- **Failed:** using the rate in full, which lets it explain the bursts, so that the rules learn nothing else about them. A weakened rate beside lookup
  weights only repeats their bursts, so those jobs are unchanged.
- **Cost:** 0.008 AUC in a large job whose compromises all end within a day, which is still above the job with lookup weights. The step rows
  overlap the members' days and have no timestamps, so they cannot tell that case from a short window.
  On one seed each of `card_window` (a fifth of its rows) and `instant_scams`, every significant rate kept over 70%, so nothing changed.
- **Test:** `test_partly_general_fraud_rate_is_used_and_weakened_for_training`.
