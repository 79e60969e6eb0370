# The report says why a job was slow or failed

## Problem
In a browser, three slow members of 1,000 were green and outside the listed rows, and the spikes of their rounds had no label.
Three members whose malformed updates failed a job were `participated`. A hostile member was dated from version 17, although it
had lost its weight in version 5. The dashboard and `job report` gave a stopped member different statuses.

## Choice
Every fact comes from the job's log records, in `MemberOutcomes`, so the terminal, the JSON and both pages agree. The page's own
rule for missing members is deleted. Only `JobAborted` gained a field, because a failed round commits no version with its refusals.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is slow? | A member that missed most rounds that did not wait | Each update's arrival time: 10,000 more values in every version. So a large member for which every round waits is not named; only the phase `collect` shows it |
| Is `slow` a status? | A flag beside it | A status would raise the documented alert on `fedauc_job_members` every day, for a bank that took part |
| When did a member lose weight? | The first version with under half of it, shown only if the member ends up excluded | For every member: screening lowers honest members at times |
| Where is an evaluation's warning? | On its own page, with the remedy, and as a badge elsewhere | On every job of the model: equal ceilings of honest banks made each training job look untrustworthy |

With three members of 60 delayed by 3 s, the page says that 17 rounds waited 50.9 s of the job's 95.2 s, and names the three.
With `input_noise` from version 3, the report has `lowered` from version 5 and `excluded` from version 9.
