# A report filter tells the operator whether a member has a known transaction

- **Found by:** a model privacy reviewer. [The filter's design](../../decisions/reserved-rows.md#still-open) rejected three options without a run.
- **Symptom:** two jobs, whose filters differ by one hash, show from a member's row counts whether it has that transaction, and with which label.
- **Cause:** a member must not train on a report row, and it reports how many rows train.
- **Wrong guess: that verifying the filter would help.** The operator needs no forgery. It can add the transaction to the held-out table, and the filter is then genuine.
  So a defense must hide the count of matches.
- **Attempt:** `experiments/filter_disclosure.py` runs three such defenses against the production filter. The member has the transaction in half of 1,000 trials, so chance is 50%.

  | The member | Its fraud rows | Jobs | Right guesses |
  |---|---|---|---|
  | Reports its count, as today | 400 | 2 | 100% |
  | Drops rows down to a multiple of 16 | 400 | 8 | 99% |
  | Pads its batches, and reports only a significant excess of matches | 400 | 8 | 99% |
  | Drops a secret 5% of its rows in each job | 400 | 2; 30; 300 | 55%; 62%; 84% |
  | | 20 | 30 | 92% |
  | | 5 | 2 | 82% |

  Against a threshold, the operator adds rows that it knows the member to have, until the answer is about to change. The experiment gives it 64 of them.
- **Outcome: given up.** Both thresholds fail. Fresh noise only delays the answer, hardly at all for the many small members, and costs a twentieth of all fraud rows.
  An aborted job takes seconds, so 300 are within reach. Noise that is a fixed function of the member's rows cancels in the difference of two jobs.
  Reporting nothing would end the detection of [shared rows](../../decisions/reserved-rows.md), and so give wrong figures instead.
- **Not built:** matches that are added up in a masked sum, and padded batches at every member. The leader's rule on shared rows limits each member's part, so it needs the single counts.
- **Test:** the expected failure in `tests/known_issues/test_report_filter.py`.
