# A member without any weight had the status `participated`

- **Found by** an independent model tester, with a bank that had lost 45% of its fraud labels.
- **Symptom.** The log gave the bank no weight in its last 29 of 30 updates. `fedauc job report` said `participated`, and had no line about it.
- **Cause.** The status came only from findings. A finding needs evidence against the member itself, and several screens remove a weight without one. So does a group's shared level.
- **Fix.** The status follows the coefficients of the last sum that opened one of the member's classes. Every release has recorded them, so earlier jobs' reports are corrected too.
  A member that had no weight in most of its sums, but had some in the last, gets a line. The terminal and the dashboard hid the text of every exclusion, because they expected a finding. They now hide it only if there is one.
- **Not chosen.** The recorded multipliers miss a weight that a group or the sum's spread removed, and archived versions lack them.
- **Cost.** None measured. A small honest member whose group lost its weight in the last round is now `excluded` too, which is what happened to its update.
- **Tests.** `test_status_follows_the_weights_in_the_opened_sums` draws 40 histories of weights and closed sums. `test_exclusion_without_a_finding_is_printed` covers the terminal.
