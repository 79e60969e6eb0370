# The interval of an AUC difference covered too rarely

The project's own measurement ([auc-intervals.md](auc-intervals.md)) showed it. Against a model that misses a tenth of the
fraud and ranks all other rows alike, the 95% interval covered 27% at 3 fraud rows, 64% at 10 and 91% at 30.

**Cause.** A sample without a missed row gave the interval [0, 0]. One with too few understates both the loss and its error.

**Fix.** Only identical scores give a width of 0. The bound that is farther from 0 counts one more row's effect as part of the
standard error. The nearer bound decides promotions, and is unchanged unless the standard error is 0.

**Result.** 94.7 to 100% in 36 cases of 1,000 samples: 3 to 300 fraud rows, AUCs of 0.76 to 0.98, with and without score noise.
`tests/algorithms/test_comparison.py` has four such cases. **Cost:** the far bound widens by at most 1 / fraud rows.

**Still open**, in `tests/known_issues/test_metrics.py`: intervals assume independent rows, and thresholds assume final labels.
The first needs each row's card, and the second the unreported share of fraud. A job has neither input.
