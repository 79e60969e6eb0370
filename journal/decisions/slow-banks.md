# A slow bank uses fewer rows, and a job pauses for a large bank that is late

## The problem

`card_window` with 2.4 million rows and 10 member processes has one bank with 37% of the fraud rows. With 0.6.0, that bank was stopped
for 290 of every 300 ms. It joined none of 179 rounds, and the recall fell from .369 to .329. At a tenth of the speed it joined 4 of 32
network rounds and 151 of 177 boosting rounds, for .366, but only because that stage was long. On a busier machine it had joined none.
Restarts of four of 20 banks had cost .02, because the rounds without them took full steps.

Its CPU-seconds show why. The costs that occur once are what no round waited for, and the backlog then grew:

| Work of that bank | CPU-seconds |
|---|---|
| Reading its file and encoding 407,000 rows | 3.4 |
| A network round | 0.6 |
| The first boosting round, which scores and bins all rows | 1.6 |
| A rule round | 0.35 |

## How few rows suffice

In process, with that bank on a share of its rows, and with its full weight. One run each, with seed 0 unless two are given.
Seeds alone move the recall by about .005.

| Network; counts; rules | AUC; recall |
|---|---|
| All; all; all | .9433; .349 and .9439; .358 |
| All; all; 1/2 | .9433; .351 |
| All; all; 1/4 | .9430; .348 |
| All; 3/4; 1/8 | .9410; .330 |
| All; 1/5; 1/16 | .9392; .311 |
| All; 2/5; all | .9434; .351 |
| Only the waiting rounds; all; all | .9420; .331 and .9440; .358 |
| No round; all; all | .9432; .343 |

I had expected a smooth loss down to a sixteenth. But a few rows with a large weight are worse than their variance suggests, because
every round sees the same ones. At a sixteenth the bank is no better than absent. So the share stops at a quarter, and a slower bank
costs time.

## The design

- **A wait credit per job** (`rounds/policy/credits.py`). The leader cannot tell a restart from a load or from binning, and need not.
  The credit is in proportion to the member's share, and about equals what its allowances add up to in a job. So it at most doubles the
  time that hostile members can cost. A member that is late in every round is deferred before it has spent the credit, which the counts need.
- **A row share of 1, 1/2 or 1/4** (`member/paced_trainer.py`), from the member's last two rounds and the time that the leader's
  proposal states. A member cannot find that time alone: ten equally slow banks would all cut their samples, although the leader waits for
  all. The boosting sample is a list of parts of 16,384 rows per class, and a round bins only those that it uses. That also serves a
  sample of all rows.
- **A first sample** of 16,384 rows per class answers the network's rounds while a thread encodes the full one.

## What failed or was not built

| Option | Result |
|---|---|
| A continuous share down to 1/16, for every batch | The control job cut its batches on a busy machine. Legitimate batches under 4,096 rows made the sum need noise, and sums stayed closed. The recall was .309 against .356 |
| A quarter of both batches, also of a class with noise | A short batch lowers the weight of that class alone. It was harmless in 11 rounds in process (.353, .348). In a stage of 24 rounds on processes, screening removed the bank from round 7 on |
| Counts on a part of the rows | A count that is repeated after a crash, from a restarted member with another share, would reveal the rows that differ |
| A sample size from the time of the load | Not built. Loads compete with each other and with the compiler, so a fast bank would lose rows for the whole job |
| Bins and scores on disk | Not built. A restart paused the job for 7.5 s on a machine with a load of 65. Binning is 1.6 CPU-seconds of that |
| Damp the rounds without a member | Not built. The pause leaves no such round for a restart |

The first version limited every wait to 30 s. At a thirtieth of the speed, the bank needed over 50 s for its first count, missed it, and
joined 13 of 79 boosting rounds. So only a disconnected member has that limit now.

## Results

`benchmarks.faults.slow_bank`, on real processes, with seeds 9101 to 9105. The machine had a load of 30 to 70 on 32 cores, so the real
slowdown was larger than the stated one, and the times are only indicative.

| Case | Rounds with every member | AUC: median (worst) | Recall by seed | Seconds |
|---|---|---|---|---|
| 10 banks | All | .9448 (.9447) | .364, .364, .367, .365, .362 | 63-120 |
| The largest at a tenth of the speed | All in four jobs, 77 of 118 in one | .9446 (.9441) | .361, .355, .364, .360, .365 | 153-236 |
| The largest at a thirtieth, seed 0 | 6 of 33 and 20 of 79 | .9444 | .360 | 242 |
| Two paused for 8 s of every 24, seed 301 | All | .9445 | .361, against .358 | 102 |
| 20 banks, 900,000 rows | All | .9454 (.9438) | .381, .265, .380, .378, .018 | 38-114 |
| Four of them restart every 20 s | All | .9445 (.9430) | .104, .377, .370, .322, .229 | 37-98 |

The slow bank costs a median of .003 recall, and .009 at worst. **The last two rows do not show what restarts cost.** In half of those
jobs, with or without restarts, the network's weight of a rare missing indicator diverged, and the recall collapsed. That also happens in
process, without any of this design. No round lacked a member. On the table with 10 banks, restarts gave .354 against .357.

A long absence costs little without damping. In process, the largest bank missed rule rounds 5 to 25 (.364), all from 25 (.366) or all
from 10 (.360), against .365. The schedule ignores the first rounds that lack a large member.

The main job, `fedauc simulate` of `card_window` on an idle machine of 32 cores, six alternating runs each: 41.1 s (37.8-48.4) before, and
40.9 s (35.8-43.7) after. Three runs each had a median test AUC and recall of .9477; .431 and .9478; .430, and no member used fewer rows.
The first sample did not shorten the start, because its members' other reads queued behind the encoding. That now has its own thread.

## What remains

- A class with noise keeps its batch, so a network round of such a bank shrinks by half at most. A very slow bank then joins only the
  network's waiting rounds, and the stage is long.
- Once the credit is spent, two slow rounds in a row defer the bank until the last waiting rounds.
- A large member that leaves for good pauses the job once, for up to 30 s.
