# The first job of a named model could not be evaluated

**Found by** an independent model tester's fault campaign. All ten members declined the evaluation of a version of the model `mule` with
`this member has no record of the rows of job 2`. Their logs had `cannot record the rows of job 2: .../models/mule/trained: No such file or directory`.

**Cause.** A member records a job's rows before it writes anything else. It created `trained/` without its parents, and `models/NAME/` need not exist before that model's first job.

**Fix.** The write creates all directories, as it does for every other file.

**Test.** `test_first_job_of_a_named_model_is_recorded_before_its_directory_exists`.
