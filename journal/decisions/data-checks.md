# Data checks and consent at the member

> Superseded in whole or in part by [Member checks without baselines](stateless-member-checks.md).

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

## From whole files to partitions

Everything above describes aceec95. On the month data, its checks were wrong both ways. A bank's migration to cents
and a stopped export gave no finding in days 34 to 36, because a day is a thirtieth of the sample. But a file that was
a day late, or held 20% salaries, kept a bank out, and the warm start then forgot its fraud pattern.

The rule "different from the held-out table, and from each own baseline" stays. Three things changed: it is applied
to each changed partition and class, a fault costs only that partition, and old rows are never a fault. That removed
the flag in the first model and the member's exit after one round.

| Question | Tried | Kept |
|---|---|---|
| Negated, swapped or constant columns | A Kolmogorov-Smirnov distance of 0.6 from the held-out table named 222 of 311 honest airports, 123 of them in one direction | It needs baselines that agree with the table. Without any, only disjoint distributions are a finding |
| When that is a fault | 0.6 left out a valid day of the property test, on which a narrow column had drifted | 0.75 |
| One finding per column | Taking the first kind let a harmless tail shift hide a gross one, in 6 of 30 seeds | The most severe kind |
| Gross against each baseline | One baseline with 30% missing values would excuse 90% | Different from each, and gross against the median |
| Which partitions the history remembers | The last changed one. A source that is split by channel or class, and replaced daily, then has faults on day 2 | Also one of each kind, by its shifts and fraud rate |
| Calendar columns | Baselines of few rows show no significant shift, so the weekday counted as stable | Only baselines of 50 rows count |
| Rows exported again | A digest of all rows needs every CSV cell | Hashes of the fraud rows, which are sampled anyway. A reordered file without fraud is missed |
| 35% of one file in cents | It was a fault, but cannot be told from salaries | A finding. The last fortieth of a single file is checked too, which named the migration on its first day with `--flat` |

**Labels that belong to other rows** change no marginal distribution. Scoring them with the promoted model would also
flag a new fraud pattern, which matters most. The check instead projects each column's class difference on that of the
baselines, and requires that no column distinguishes the classes. Detected of 50 partitions with random labels, at 3.5
standard errors, and in brackets false warnings in 400 clean ones:

| Fraud rows; baselines | Data | Mean ranks | With squared ranks and Stein's correction (kept) |
|---|---|---|---|
| 15; 24 | month | 38 (0) | 47 (2) |
| 30; 24 | month | 48 (0) | 49 (0) |
| 30; 24 | mixed | 8 (0) | 45 (0) |
| 30; 1 | mixed | 3 (9, of which 2 faults) | 15 (3) |
| 100; 1 | mixed | 16 (2) | 42 (0) |
| 30; 24 | flights | 50 (0) | 50 (2) |

The kept form had no false fault in 6,000 clean partitions. To keep 300 banks from alerting daily, a warning needs
4 standard errors, and a partition that is rewritten for late labels is tested alone only for a fault.

**Findings as count queries.** "92% are not among the categories" told the operator that 3 of 40 fraud rows had one chosen
value. Rounding the text is not enough, because the operator also sets the threshold. So the share itself is rounded to
eighths before any comparison. An operator can still move a share across such a step, over several jobs.
