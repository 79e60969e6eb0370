# A harmful last round cost a job its earlier rules

- **Found by** reading the code, in the search for [another bug](excluded-largest-bank.md). No real job is known to have had it.
- **Symptom.** With harmful values injected into the last round's rules, a job ended at an AUC of .907 instead of .938.
- **Cause.** The stage returns to its best version only if the newest recorded AUC is clearly lower. The last round's AUC is recorded after that decision.
- **Fix.** It always compares the two ensembles on the validation rows.
- **Cost.** Two more passes over those rows in a job's last round. They were not timed.
- **Test.** `test_harmful_last_round_does_not_cost_the_earlier_rules`.
