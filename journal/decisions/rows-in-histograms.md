# Rows in the boosting stage's histograms

**Problem.** The prototype added noise of 0.36 times a row's norm limit, as the network stage does. But a job has up to 150 sums, and a row is in hundreds
of cells of each. By calculation, one job gives the heaviest row a signal to noise ratio of 34, and 30 days give 186.

**The fit** is `benchmarks/privacy/histogram_fit.py`. It knows the log and the reference rows, and no member's row. One job's sums stand for 30 days, with their
noise averaged. A row counts if its numbers are within 0.25 standard deviations RMS and its indicators are right. Rows that no member has give the chance level.
All runs used bank_pilot's 13 columns, the fraud class, one seed and 150 rounds. The stage now has fewer rounds on such tables.

| Members' fraud rows | Noise | Sweeps | Members' rows matched | Other rows matched |
|---|---|---|---|---|
| 987 | 0.36 | 35 | 20, many exactly | 0 of 987 |
| 987 | 1.5 | 25 | 12, some exactly | 0 of 987 |
| 987 | 3 | 40 | 0 to 7 | 0 or 1 of 987 |
| **1,000** | **The rule: about 10** | 40 | 0 or 1, none exactly | 0 to 4 of 5,004 |
| 3,951 | 0.36 | 15 | 25, some exactly | 5 of 3,951 |
| **3,951** | **The rule: about 2.5** | 25 | 5 to 12, none exactly | 1 to 10 of 5,004 |
| 24,000 | The rule: 0.42 | 16 | 3.1% | 2.6% of 5,714 |

The last run is inconclusive: its excess is 1.8 standard errors, and both shares were still rising. Started at the true rows, the fit kept 38 of them
for 15 sweeps at a noise of 3, and 26 at 6, and was still losing them. The legitimate class was not fitted. [A later fit](../bugs/training/boosting-sums-reveal-bursts.md) had 30,000 rows and more controls.

With the stage's own round limit and seed 5, 40 sweeps matched 0 of 999 and 1 of 3,960 rows, none exactly, and 0 of 5,004 others. The fit skips the counting rounds.

**Wrong guess:** that a few times the noise would do. Up to 1.5, the search limits the fit and the noise does not. No noise that leaves a small table's sums useful hides its rows.

**Decision.** The noise is `4,000 / H` times the norm limit, between 0.36 and 16. `H` is the class's total coefficient over its largest one: about 0.4 times
the fraud rows on bank_pilot, and fewer where the model separates the classes well. The leader's step rows have no noise, so the members' rows lose weight against them.

| bank_pilot, with the first version of the stage | Test AUC; recall |
|---|---|
| The network alone | .9293; .229 |
| Step rows only | .9286; .234 |
| Noise 0.36 | .9302; .241 |
| Noise 1.5, members at full weight | .9293; .229 (no rules kept) |
| Noise 1.5, members at 0.3 | .9297; .233 |

**Options that were not built.** A lasting secret perturbation of each row would not average out, but needs a row identity that survives a change of the feature spec,
and blurs the thresholds that trees gain from. A least node size does not help a small table: the fit is as good without the nodes that hold over a tenth of the rows,
but the cells of larger nodes carry as much energy. Skipping the stage on small tables would also lose what the step rows give.

**Published rules.** Values and splits are computed from the noisy sums and the step rows, so they reveal no more of a member's row than the sums. The first bin edges
were values of reference rows, down to the largest one. An edge is now the shortest binary fraction between two values, and each bin has eight reference rows.

**A control without noise.** With the seed 911, the fit matched 0 of 999 and 1 of 3,960 rows, against 0 and 1 of 5,004 others. But it also matched 0 of the 999 with `--sum-noise 0`.
So at the stage's own round limit, this fit says little about the noise.

**Counted buckets.** The fit cannot run on a large job's 150,000 fraud rows in reasonable time, and counts of single columns give it no joint information. `count_recovery.py` measures what they do reveal.
On card_window-900k, a count's noise is 2.0 rows. One job separates one fraud row from none with an AUC of .64, and 30 jobs with .97. Finer buckets make more values unique: 35,289 of 262,150 buckets had one fraud row.
