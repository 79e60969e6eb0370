# Weights follow true volumes: a declared sampling rate, or the held-out table's bound

## The problem

Class weights followed the row counts of the files. In `card_window` with 24 banks and 150,000 fraud rows, every bank exported 5% of
its legitimate rows, and then the largest exported all. It had 28% of the fraud rows and 88% of the legitimate ones, so the other banks'
traits looked like fraud. The recall at 0.1% fell from .334-.342 to .186, screening excluded five honest banks, and the job was
promoted. The other banks' samples also shrank, because they were shares of the ceilings. A low ceiling repaired the job, but the
finding `ceiling` then advised raising it.

## Options

| Option | Result |
|---|---|
| Judge by row counts: limit each member's legitimate rows per fraud row | Rejected. In `census`, one honest member has 53% of the negatives and 7.3% of the positives. Its counts are those of a full export |
| Compare the member with the table's published quantiles | Rejected. They are 16 quantiles of 512 rows of both classes, so a bound is loose by an eighth and biased by the table's fraud share |
| Fit the weights at the leader, from the members' score histograms | Not built. Scores show a bank only after the model has learned the wrong weights, and a liar chooses its scores |
| Enroll true volumes as ceilings | Rejected as the only way. When one bank changes its export, all others would have to declare and be enrolled again |
| A rate in `member.toml`, relative to a rate in the job file | Chosen. The member scales its declared count, so the leader, the ceilings and the log are as before |
| Without a rate: the member bounds its own share from the step rows' means and deviations | Chosen |

If a member has the share `w` of a mixture, its mean of any input is within `sqrt((1 - w) / w)` deviations of the mixture's. The bound
is tight exactly where an input identifies the member, which is where a wrong weight does harm:

| Table, member | Fraud share | True legitimate share | Lowest bound |
|---|---|---|---|
| `card_window`, the three largest | .283, .220, .114 | .264, .213, .105 | .303, .307, .113 |
| `census`, the largest | .073 | .533 | .559 |
| `hotels`, the two largest | .349, .155 | .309, .232 | .361, .278 |
| `bank_pilot`, the largest | .383 | .376 | .857 |

A member lowers its count only if two witnesses agree: its legitimate odds are over twice its fraud odds, and its share is over 1.25
times a bound. The first alone would change `census`. The second alone would punish drift, or a table that lacks the member. The leader
sends the means only while a member meets the first condition, so the main job's broadcasts are unchanged.

The check uses the other members' current weights, and not their ceilings. With two full exports, each hides the other, and only the
rounds can separate them: their counts fell from 1,544,016 and 1,252,252 to 81,147 and 65,813 in four rounds (true: 77,201 and 62,613).

## Results

In process, with seed 0, on 400,000 legitimate test rows. The stage's length varies between runs.

| `card_window`, 24 banks | AUC; recall | Rounds |
|---|---|---|
| Equal rates | .9400; .333 | 177 |
| The largest exports all, and declares it | .9400; .333 | 177 |
| The largest, undeclared | .9390; .321 | 87 |
| The two largest, undeclared | .9398; .334 | 181 |
| The third largest, undeclared | .9392; .332 | 124 |
| The largest branch, undeclared | .9399; .333 | 175 |
| All declare, in a job without a rate | .9396; .346 | 178 |

Those stages ended by the rule of 0.6.0. On real processes and with the new rule, equal rates gave .9387; .327, and the undeclared
export .9386; .323, with no member excluded. In `bank_pilot`, no input identifies the largest bank, so it keeps 92% of the class, and
that is harmless: .9338; .222 against .9337; .224.

## What remains

- The bound is one-sided. A bank that samples at a lower rate than the others looks like an investigation unit. So do the small
  banks if most of the volume exports everything. A sum of the members' input means would show that: it must equal the table's.
  In `bank_pilot`, a largest bank at a twentieth of the others' rate cost .024 recall.
- A moderate difference stays too. In `merchant_attacks` with ten members, one has 1.7 times the common rate and two have half of it.
  Screening removes the first. I let it lower its count to the bound itself once screening lowers anyone, with the fraud class as a
  control for the table's coverage (`experiments/moderate_sampling_rates.patch`). It then kept its weight, but screening removed the
  investigation unit from round 15 on, and the validation AUC fell from .901 to .886. The members with the low rates need the fix as well.
- A broadcast with a check tells all members the row counts of the checked ones, by index.
