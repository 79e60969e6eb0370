# Shared counting cells lost up to .02 AUC when merchants carried the signal

- **Found by:** an independent model tester of the fix, on real processes and in process.
- **Symptom:** with 100,000 merchants of Zipf popularity and lognormal risk, 160,000 fraud rows and a network AUC of .64, a job fell from .7178 to .7091.
  A second table, with 30,000 merchants and 60,000 terminals, fell from .7358 to .7291.
- **Cause:** two parts, of similar size.
  - A rate became 0 unless the classes differed by 1.5 deviations of the noise. That was meant for empty buckets, but it also hit merchants with a few fraud rows and many legitimate ones.
  - Three codes per cell lose a part of the counts' gain. That gain is .008 on `card_window`, and .08 here.
- **Fix:** a code whose legitimate count exceeds the noise keeps its rate. And the cells per code are `(1 - auc) / 0.3` for the network's validation AUC, between a third and 1.
  The two jobs now have .7175 and .7355.
- **Cost:** `card_window`'s columns grow from 292 to 313 kB, and its cells are the same. A job with a weak network uploads up to as much as in 0.5.0.
- **Remains:** a strong network beside such merchants still loses about .001 to .002.

The figures are the test AUC after 20 rounds with rules, in process, with one seed and 150,000 fraud rows. Three codes share a cell unless a row says otherwise.

| | 100,000 Zipf values | 50,000 nearly equal ones | Two columns of 60,000 |
|---|---|---|---|
| Network AUC .64: a cell for each code (now) | .7136 | .7298 | .7700 |
| Before the fix | .7048 | .7086 | .7539 |
| Only the rates' fix | .7069 | .7191 | .7576 |
| No coarser columns at all (1 MB) | .7090 | .7218 | .7614 |
| Network AUC .86: a cell for each code | .8750 | .8798 | .8933 |
| Before the fix | .8725 | .8753 | .8879 |
| Two codes per cell, and rates from two deviations (about as now) | .8737 | .8778 | .8908 |
| Network AUC .93: a cell for each code | .9395 | .9417 | .9474 |
| Before the fix | .9384 | .9398 | .9450 |
| Rates from two deviations (about as now) | .9386 | .9405 | .9456 |

- **Rejected:** a lower threshold for all rates. One deviation gained as much as the fix, with columns of 380 kB. Keeping rates from two deviations of the legitimate count gained .0005 to .0009 more, with 347 kB.
- **Tests:** `test_weaker_network_gets_more_cells` and `test_rates_rank_merchants_with_few_fraud_rows_and_many_legitimate_ones` (.584 before, .607 after) in `tests/trees/test_count_tables.py`, and `tests/rounds/leader/test_counting_cells.py`.
