# Jobs that went wrong in silence

## Empty files in the quorum

Members with 97% of the usual rows supplied empty files. The job finished with 10 of 10 members, and recall
fell from 0.27 to 0.035. The quorum weighed each member by its declared rows, so declaring none removed
the member from the denominator too.

| Option | Why not |
|---|---|
| Do not count an empty update as a member | Three large members of ten leave the two thirds intact, and members without rows are legal |
| Count an empty member at its ceiling | Misses a truncated file and all-zero labels |
| Require half of the summed ceilings | Ceilings may be many times the real counts |
| Scale the ceilings by the mean fill | The large members set the mean, so their loss hides itself |
| **Scale by the median member's fill; below a quarter of that, a member is missing** | Chosen |

With equal ceilings for very unequal members, the rule cannot fail a complete round at the default
fraction if every member has rows: at most half of the members are depleted, each counts for the median,
and the other half holds at least that much. Members without ceilings are compared with their last finished
job. The first version compared capped weights and counted only the deficit as missing. Without ceilings it
passed files cut from 1,500 to 20 fraud rows, because the cap had already reduced 1,500 to 70.

Of ten cases (empty, truncated, no fraud labels, withheld, no legitimate rows; with and without ceilings),
0.1.0 finishes all, and now all fail with the members' names. The leader cannot see a loss in a first job
without ceilings, or when most members shrink alike but stay above zero. The members' own volume checks and
promotion cover those from the second job on.

## Where outcomes are stored

| Option | Why not |
|---|---|
| The leader's memory, as before | Lost at failover and at the job's end |
| One summary record at the end | A new leader does not know a member that declined and left |
| Counters in the replicated state | Grows with members times jobs, and has nothing for older jobs |
| **`MembersReported` records, with the report derived from the log** | Chosen |

The record is proposed directly before a version, so no round waits for another commit. A member gets eight
reports and eight declines per job and leader into the log. The cost is that the first status or report of
a job reads all of its versions, one per event-loop iteration.

## Request IDs and the deadline

A request's content is its settings as written and the SHA-256 of its table files. Chunk digests would not
do: with `warm_start_version = "latest"`, a repetition sees another parent and so encodes other chunks. A
failed or cancelled job releases its ID, so the date-based ID works after a repair. A random attempt ID keeps
the retries of one call from restarting a job that failed at once.

The deadline counts from the newest version, not from submission, so a long job that advances is unaffected.
It uses the wall clock, because a failover restarts a monotonic one. Six hours lets a late file arrive, and
ends before the next day's job.
