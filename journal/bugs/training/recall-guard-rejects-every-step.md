# The recall guard rejected nearly every step of a coarse table

- **Found by** a model that worked on the screening.
- **Symptom.** On a table of 40 prices, one of eight seeds had about 40 rejected steps, and ended at an AUC of .718 instead of .765.
- **Cause.** One cell of equal rows lay at the threshold for 1% false positives. However small the step was, that cell crossed it, and the recall fell from .028 to 0.
- **Fix.** The recall rejects at most three steps of a job, which raise the damping 64-fold. That seed ends at .764, and seeds 0 to 7 at .763 to .768.
- **Rejected without a run.** Counting only consecutive rejections. The trace has accepted steps between them.
- **Cost.** After three rejections, a version that halves the recall can be committed. The selection still keeps it from ending the job, unless its AUC is clearly higher.
- **Test.** `test_loss_of_recall_that_outlasts_three_rejections_is_accepted_but_not_selected`.

## Still open: the AUC's rule does the same

An independent model tester ran default jobs on real processes, with four members and new draws of that table. On one of six draws, 176 of 200 steps were rejected in one run, and 8 of 34 in another.
The network's AUC on fresh rows was .718 and .720, against .746 to .761 on the other draws. The rules then reached .894, as on the other draws, so the cost was about 160 rounds.

- **Cause.** At the highest damping a step has a length of .002, but it still swaps two tied cells. That loses .0051 of the validation AUC, with a standard error of .0005, so the step is rejected. A rejected step does
  not count towards a plateau, so the stage runs to its limit.
- **The first fix is still a gain.** In one process, five noise seeds of that draw selected a version with a held-out AUC of .664 to .743, and three of them locked up. Without the limit of three, all five did, at .649 to .650.
- **Its cost occurs in plain use.** In two of three runs of another draw, version 5 had a recall of 0 at 1% false positives on fresh rows, after .097. No job ended with such a version.
- **Not tried.** Accepting a step at the highest damping. Hostile members could then move the weights in every round, so it needs the attacks' measurements again.
- **Tests.** [Expected failures](../../../tests/known_issues/test_tied_cells.py).
