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
- **Tests.** [Tied cells](../../../tests/training/quality/test_tied_cells.py). The [recall guard was later deleted](../../decisions/one-stopping-rule.md), which ended these rejections.

### Four attempts, none adopted

They were patches of the learner in one process, without attacks. The table is that of the expected failure. Unpatched, seven of ten noise seeds run for 200 rounds and end at a held-out AUC of .663 to .702.
The other three end at .743 to .745 after about 50.

| Attempt | That table | Why it was not adopted |
|---|---|---|
| A rejection at the highest damping resets the damping | The same three of five seeds lock up | No gain. A long step swaps the cells too |
| After four consecutive rejections, the iterate moves on for 11 rounds, while versions keep their parent's weights | Those seeds end after 42 to 46 rounds, with the same selected version | It saves only rounds, and lets hostile members move the iterate without damping |
| Either of those, and the recall rejects any number of steps | All five seeds stay at a validation AUC of .735 to .757 for 80 rounds, against .756 to .806 | Worse |
| From the fourth loss of recall, the iterate moves on without damping, while versions keep their parent's weights | All ten seeds end at .741 to .746, after 63 to 156 rounds. No step that halves the recall is published | It moves the fault to other tables |

The last one ran on 10 of 58 other tables with 12 to 80 prices, all of which had three rejections for the recall. On three, the recall did not return, so the stage took 200 rounds instead of 29 to 39.
**One of those ended at .783 instead of .827.** The other nine changed by -.001 to +.008. So a table's best AUC can require half of the recall at one threshold, and a job cannot keep both.

The next attempt should keep the learner's trajectory and selection as they are, and withhold only the published weights. That needs a second copy of the weights in the state, and the last version could still halve the recall.
