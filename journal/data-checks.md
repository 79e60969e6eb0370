# Data checks and consent at the member

**Problem.** In a trial week, a bank that sent cents, all-zero labels or yesterday's file cost
0.012-0.017 AUC with no warning. Any job could also name any column as its label.

## What a member compares itself with

| Option | Outcome |
|---|---|
| The held-out table only | Cannot keep anyone out: 158 of mixed-1000's honest members lack a column, and one airport's arrival times are about 100 times smaller than the table's |
| Its own last job only | A change that everyone shares, or the day after a real attack, keeps honest banks out. A first job is unchecked |
| **Both (kept)** | A finding is a difference from the table. It is a fault if it also differs from each of the last seven jobs. Rejected files never enter the history, so a repeated fault stays one |

Only the first row is measured; the second follows from cases that are now tests.

Wrong first versions:

- **Statistics per class** of the held-out table, so that fraud-only members had their own baseline.
  The test that permutes held-out labels failed: report labels could have changed who takes part.
  The statistics are now label-free, and a file of fraud cases has no first-job fault.
- **Scale as a shift of every quantile.** A file that holds several days gets cents in its newest
  rows only, and would have drifted into the history. A tail rule catches a third of the rows.
- **Statistics of encoded rows** would be nearly free, but encoding clips at the last knot and
  changes with every cold start.
- Calendar columns jump legitimately: the day from 31 to 1, the month to an unknown value. So scale
  needs 20 distinct values (100 for a first-job fault), and one unknown value is no fault.
- A rise of fraud is never a fault: it would remove a bank on the day that its rows matter most.

## Yesterday's file

A member cannot tell a stale file from a rerun. Elapsed time refuses a rerun on the next morning, and a
changed held-out table refuses a rerun with a corrected table. So the file is stale when most other members
have new ones. Dropping its update at the leader would need a hook inside the masked round; instead the first
version carries the flag, and the member leaves. The old rows feed one round. A file that arrives
before the majority's stays new until a job in which the majority is new.

## Results

- First jobs of all 27 data sets: no member kept out. Most findings are columns that a member really lacks.
- Thirty clean days: nobody kept out, and no promotion refused.
- Each of the three bad uploads was named on its day. The first version of the script sent the stale
  file on the day after the zero labels, so it was reported, rightly, as zero labels again.
- The first clean week did lose two honest banks on day 6, to screening: they had missing values in a
  column that the reference rows always had. Screening now ignores inputs that are constant there.

Not caught: zero labels in a first job or at a bank with fewer than about six fraud rows, and labels
that fade from a rolling window until they are nearly gone.

## Consent

The first job pins its features, and the columns that it dropped as constant or rare, because those
return without anyone's decision. Identifiers and `features.ignore` are not pinned: a first version
listed the excluded reasons, and so consented to ignored columns. An optional column without consent is
withheld, so 300 banks need not agree on the same day. A review found that the pins were not synced. A
sync takes 10 ms, which adds up over the members of one simulation process, so a new file is synced
on a thread.

## Cost

CPU milliseconds per member of mixed-1000, on a fully loaded machine, beside 24 for reading the files:

| Statistics | Checksum | Pins (first job only) | History | Other |
|---|---|---|---|---|
| 3.3 | 1.2 | 1.3 | 0.7 | 1.0 |

On an idle machine, five pairs of 16-round jobs on mixed-1000 took 1.25, 0.96, 1.18, 1.08 and 1.12 times as
long with the checks, records and calibration as without (`experiments/cost_ablations`). The limit of 5% is
missed. The first commit is about 0.4 s later. These were first jobs, so 1,000 members synced their pins to
one disk, and no promoted model was scored.

The checksum is XXH3 because it reads every byte. Simulated members do not write `update` lines to
their records, so `simulate` omits one SHA-256 of the payload and one append per round.
