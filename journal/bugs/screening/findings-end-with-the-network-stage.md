# A member that the network stage had excluded was reported as a participant

**Found by** a trial of the manual. A member with `sign_flip` was excluded in versions 1 to 29, and kept the weight 0 in the boosting stage. But those versions had no finding,
so the job report and `report.json` listed it as `participated`.

**Cause.** The boosting stage inherited the weight, and not the finding. Its own screen names only a member that exceeds its own limits.

**Fix.** The stage's state has the reasons of the network's last findings. Each version repeats them while the member's weight is lowered.

**Test.** `test_member_that_the_network_stage_named_keeps_its_low_weight`.

**Cost.** The state has one sentence per named member.
