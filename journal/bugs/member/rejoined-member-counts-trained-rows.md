# A member that rejoined a job counted its trained rows

**Found by** an independent model tester's fault campaign. A member lost its directory during job 7, and rejoined on version 84.
An evaluation of version 82 counted all 21,170 of its trained fraud rows, and gave an AUC of .7296 instead of about .84.

**Cause.** The file `0000000084-7` satisfied the check for job 7, but only files before the evaluated version were read.

**Fix.** All files of the required job are read.

**Test.** `test_required_job_counts_although_the_member_rejoined_it_after_the_version`.
