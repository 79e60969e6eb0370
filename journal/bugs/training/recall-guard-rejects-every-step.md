# The recall guard rejected nearly every step of a coarse table

- **Found by** a model that worked on the screening.
- **Symptom.** On a table of 40 prices, one of eight seeds had about 40 rejected steps, and ended at an AUC of .718 instead of .765.
- **Cause.** One cell of equal rows lay at the threshold for 1% false positives. However small the step was, that cell crossed it, and the recall fell from .028 to 0.
- **Fix.** The recall rejects at most three steps of a job, which raise the damping 64-fold. That seed ends at .764, and seeds 0 to 7 at .763 to .768.
- **Rejected without a run.** Counting only consecutive rejections. The trace has accepted steps between them.
- **Cost.** After three rejections, a version that halves the recall can be committed. The selection still keeps it from ending the job, unless its AUC is clearly higher.
- **Test.** `test_loss_of_recall_that_outlasts_three_rejections_is_accepted_but_not_selected`.
