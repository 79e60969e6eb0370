# The buckets of a large job share their counting cells

## Problem

On three sites, the three counting rounds of `card_window` and the delivery of their columns took 18 s with 300 members, and 54 s with 1,000.
Each round uploaded two vectors of 338,093 words, and the columns had 1.3 MB. Two links of 125 MB/s need 13.7 and 40.7 s for those bytes, so the bytes had to fall.
Most were noise: a fraud count has an error of 3.3 rows, and only 14,535 of the 262,153 merchant buckets have over ten fraud rows.

Three things had to stay: a count's noise, bins that do not depend on a row's own label, and members of 0.5.0, which know only bins by a row's fold.

## Decision

The three rounds remain. Each fold maps the codes to a third as many cells, with its own rotation of each block of codes (`trees/count_tables.py`).
The digit columns carry that map in their `fold_bins`, so **no member needs new code,** and nothing depends on which releases take part.
The leader divides each cell among its codes, from two tables for a fold's training bins, and from all three for the model's.
Such a feature's columns are also coarser: counts below three deviations of the noise share a bin, and so do rates within 1.5.

The cell count has no jump: it is the code count up to 65,536, and at least that above. Smaller jobs get the same columns as before, bit for bit.
`instant_scams` (47,629 codes) and `bank_pilot` are among them.

| `card_window` | Before | After |
|---|---|---|
| Words per class and round | 338,093 | 113,731 |
| The columns' increment | 1,304 kB | 293 kB |
| The least time for those bytes, 300 / 1,000 members (calculated) | 13.7 / 40.7 s | 4.3 / 12.7 s |
| Those four rounds on simulated sites, 300 members, three alternating runs | 38.3, 21.5, 22.1 s | 12.1, 10.8, 6.5 s |
| `count_recovery`: a count's error; AUC after 1 and 30 days | 3.32; .583; .878 | 3.41; .582; .871 |
| The same with 148,552 fraud rows | 1.99; .638; .974 | 2.00; .638; .974 |

The timed job had `rounds = 33`, `boosting_rounds = 30` and `benchmarks/three_sites.toml`, on one machine of 32 cores. Its host withheld much CPU time from all runs but the last.
By the bytes, the shared cells alone save 6.6 / 18.5 s, and the coarser columns 2.4 / 8.1 s.
Afterwards, `bin_table.py` came to compute a feature's codes once for its three columns. That cut the largest member's CPU time for bins from 1.5 to about 0.7 s.

## Cost

Cells are the test AUC and the recall at 0.1% false positives of whole jobs in process. Both jobs of a seed share one network stage. The seeds were not used for tuning.

| Seed | Before | After | After 20 rounds with rules: before | After |
|---|---|---|---|---|
| 11 | .9484; .437 | .9485; .437 | .9464; .416 | .9459; .412 |
| 12 | .9483; .435 | .9483; .436 | .9456; .407 | .9456; .408 |
| 13 | .9485; .434 | .9482; .434 | .9458; .412 | .9457; .409 |
| 14 | .9489; .441 | **.9482; .435** | .9462; .413 | .9458; .410 |
| 15 | .9488; .439 | .9484; .436 | .9459; .411 | .9454; .410 |

**The mean loss is .0003; .002,** which takes about three more rounds to the target. On `card_window-900k`, two tuning seeds lost .0002 and .0003 AUC after 45 rounds.
The timed jobs, whose network had three rounds, lost .0005 on the held-out table.

**A dense signal loses more.** In these tables, 100,000 or 30,000 equally popular values are the only signal, and a sum has the noise of a row's whole norm:

| Risky values, and the fraud rows of each | Before | After |
|---|---|---|
| 2,000 of 100,000; 75 rows | .646 | .646 (with a quarter of the cells) |
| 7,500 of 30,000; 67 rows | .875 | .874 (the same) |
| 25,000 of 100,000; 20 rows | .865 | .859 |
| 10,000 of 100,000; 10 rows | .713 | **.687** |

The step rows cannot tell such a table from `card_window`, because they have few of either's values twice.
The network's AUC limits the loss, so it now selects the cell count. The figures here predate [that change](../bugs/trees/shared-cells-lose-dense-signals.md).

**Attacks.** Members with under a tenth of each class added shared noise in the counting rounds of `card_window-900k`, in six strengths and with two seeds.
The lowest AUC after 30 rounds was .9460 before and .9462 after, against honest jobs of .9481 to .9484. Noise that is equal in all cells costs about .0003 more than before.

## Options

These come from an additive model of the counted columns on the network's score, which takes seconds. It ranked AUC as the whole jobs did, and understated losses of recall. All are tuning runs.

| | Words per class, in all | Columns, kB | `card_window` | `card_window-900k` |
|---|---|---|---|---|
| No counts | 0 | 0 | .9333; .297 | .9389; .307 |
| Before | 1,014,000 | 1,330 | .9418; .375 | .9459; .364 |
| Only coarser columns | 1,014,000 | 158 | .9416; .376 | .9456; .364 |
| A third of the cells | 337,000 | 1,030 | .9415; .376 | .9456; .363 |
| **A third, and coarser columns** | 337,000 | 300 to 370 | .9415; .376 | .9455; .363 |
| A quarter, and still coarser columns | 254,000 | 120 | .9413; .373 | .9450; .359 |
| A sixth | 170,000 | 300 | .9411; .372 | .9450; .361 |
| One round of all rows, without folds | 338,000 | 87 | .9418; .377 | .9455; .366 |
| The same in two shared tables, at equal noise | 169,000 | 60 | .9412; .374 | .9449; .361 |

- **A quarter of the cells was built first.** Whole jobs lost .0005; .004 after 45 rounds, and the last table above lost .066, mostly to the coarser rates.
- **One round with bins that omit the row** (`experiments/leave_one_out_counts.patch`) has the same bytes. A member of 0.5.0 cannot follow it, because its bins ignore a row's class.
  Selecting the method per job fails when such a member returns after the decision. The patch also lowers the noise.
- **One round without folds** would save two round trips and 0.2 MB. But each row then moves its own bin, so small jobs would still need folds.
  The [correlation screen](correlation-screen.md) would get one round in place of three, and it lowers few members in the first.
- **Two counts in a word** cannot work: every coordinate has the noise of the largest row, which buries the low count.
  **Coarser legitimate counts** cannot either, because both classes answer one request.
- **Wrong guess: that a better decoder would remove the loss.** Belief propagation with a learned prior had .9410; .372, against .9415; .374. Decoding both classes together, sparsity terms, and 3 to 25
  iterations changed at most .0001. The collisions of mid-sized values set the error.
- **Wrong guess: that dropping all but the 10,000 heaviest codes would shrink the columns best.** It left 320 kB, because the small features' empty buckets kept their noise. Zstandard level 9 saves 8%.
- **Dividing a fold's cells by the decoded shares** would overstate the members' separation, and so weaken rates without need. With whole residuals, the general shares are within .04 of those from exact tables, but for one of .07.

## More noise

With 5.5 times the counting noise, a month of counts would show a single row no better than one job does today. Two whole `card_window` jobs then had .9479; .433 and .9474; .432, a loss of .0006 and .0009, and of .004 recall.
They reached the target about ten rounds later. In the additive model, `card_window-900k` lost .0019; .017.
The largest jobs [later got that noise](../bugs/training/counts-reveal-single-rows.md).

## What stands in the way

The bytes are now proportional to what the tables can tell: half as many cells cost about .0004 AUC. The first counting round also waits about 1 s for the largest member to score all its rows.
Counting beside the network stage would hide the uploads, but members of 0.5.0 answer one request at a time.
