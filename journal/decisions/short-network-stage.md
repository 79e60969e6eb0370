# A large job's network stage has ten rounds

## Problem

On three sites, `card_window` with 300 members spent 22 s in 18 network rounds and 8 s in its counts, before its first rule. The goal was 13 s for both.

Figures are in process, on tuning seeds, and on 330,000 rows of the test table. A pair is the AUC and the *mean recall* at 0.05% to 0.8% false positives, which varies less than that at 0.1%.
*N* counts network rounds, and *T* the wide rule rounds until the model stays at .9450; .482, which is about the target on those rows. Times are calculated, with 1 s per network round and 0.65 s per rule round.

## Stopping earlier is not enough

| Network stage | N | The network | T | N and T, s | After 40 rule rounds |
|---|---|---|---|---|---|
| That of 0.6.0 | 19 | .9318; .367 | 14 | 28.1 | .9472; .498 |
| A higher least gain, and no waiting rounds | 13 | .9305; .357 | 17 | 24.1 | .9471; .497 |
| Two descent rounds, and less damping | 8 | .9291; .347 | 19 | 20.4 | .9464; .495 |
| **Also a third of the regularization** | 11 | .9319; .369 | 14 | 20.1 | .9472; .498 |
| The same | 8 | .9305; .358 | 17 | 19.1 | .9467; .494 |
| The same | 6 | .9286; .342 | 20 | 19.0 | .9465; .495 |
| The same | 4 | .9245; .314 | 26 | 20.9 | .9462; .490 |

The rules recover most of what the network lacks, but not all. The time to the target is flat from 6 to 11 rounds, while the final model still improves. So the stage must learn faster, and end near ten rounds.

## Each change by itself

The network after ten rounds, on one seed.

| Change | Result |
|---|---|
| None: four descent rounds | .9292; .344 |
| A least damping gain of 4 or 1.5, for 10 | .9290; .343 and .9297; .348 |
| A momentum of 0.85; a shorter average; the tail loss in the descent | At most .9295; .350 |
| Two descent rounds | .9294; .349 |
| *With two descent rounds and a gain of 2 to 4:* nothing else | .9300; .352 |
| No descent; 14 iterations; a quarter of `U` | .9297 to .9303 |
| A third of the input noise and dropout | .9308; .361 |
| A third of the L1 penalty | .9316; .365 |
| A sixteenth of it | .9306; .359 |
| **A third of both** | .9318; .370 |

**Wrong guess: that damping limits the refinement.** The damping adapts within two rounds, whatever its least value. The limit was the regularization, whose strength was tuned for a converged network.
Ten steps cannot overfit so many fraud rows. The fifth round was also wasted: after four descent rounds, the first step on the tail loss was cut to a fifth, and raised the damping to 40.

On a second seed, the least gain of 10 was as good as 3 (.9319 and .9315), so it stays: it protects patterns that only members hold. Nearly twice the batch rows gained nothing.
`card_window-900k` tuned nothing, and has .9376; .383 after 8 rounds, against .9377; .387 after 16.

## Decision

A large job with automatic rules and at least 64 members has 0.35 of the L1 penalty, the noise and the dropout. Its descent ends below a gain of .02 per round, and its refinement below .0012.
This replaces the cost ratio of [round-count.md](round-count.md). The short stage now follows only the job's members, ceilings and terms. Absent members no longer prolong it: the earlier loss with slow members came from the initial nodes, which still check for them.
Two rounds in which screening removes a tenth of a class restore the whole stage and its regularization.

| Change | Rounds | Calculated gain |
|---|---|---|
| No waiting rounds unless members are absent, and a higher least gain | 19 to 13 | 4.0 s |
| Less regularization, two descent rounds, and a still higher least gain | 13 to 10, and T from 17 to 15 | 4.3 s |

On three sites, one member missed most prompt rounds, so the two waiting rounds ran there. The leader's snapshot took .06 s instead of .10, probably because it scores a quarter of the step rows.

## Another generator

`merchant_attacks` tuned nothing here. Cells are the test AUC by seed, with N in brackets.

| Members | The full stage | The short stage |
|---|---|---|
| 200, after 40 rule rounds | .9156 (26), .9162 (23) | .9148 (12), .9152 (10) |
| 64, the same | .9150 (27), .9068 (23) | .9163 (8), .9151 (8) |
| 10, whole jobs | .9015, .8968, .8986 | **.8932, .8964, .8939** |

With ten members, each has its own attacks, and the noise screen lowers honest ones. It does so in 0.6.0 too, whose four jobs had .8954 to .8982. But after a short stage it began sooner, and two of four jobs lost most of their members.
Few members' uploads are also small, so a job needs 64 members for the short stage. Counts between 10 and 64 were not run. **With 200 members it costs about .001 there,** for 13 fewer rounds.

## Counts before the network

`experiments/counts_before_network.py` adds each value's frequency and fraud rate to a table, from exact counts. That bounds the gain, because real counts have noise and shared cells, which cost about .001. One seed each:

| Table | Counts | The network | After 5; 10; 20 rule rounds | Best version |
|---|---|---|---|---|
| `card_window-900k` | After | .9375; .385 | .9456; .9467; .9478 | .9485; .473 |
| | Before | .9463; .452 | .9476; .9484; .9491 | .9497; .485 |
| rules-300k | After | | | .8965; .209 |
| | Before | | | **.8948**; .209 |

On the window table it saves over ten rule rounds. It did not win on sharp conjunctions, so it was not adopted. It also has costs that this bound omits: the counts would precede all screening, the network's inputs would change
with each day's recount, and ONNX and `--explain` would need the count tables as inputs of the network. The public tables were not run.

## What stands in the way

Network and counts take about 10 x 0.85 + 6.6 s on three sites, or 15 s, and 2.5 s more with waiting rounds. The counts' rounds did not change.

- **Three counting rounds spend 1.06 s each on their links,** which is their limit. Fewer cells cost more rule rounds than they save ([count-sketch.md](count-sketch.md)).
  But 191 of their 571 vectors hold 0.1% of the fraud rows. Leaving those out would save 1 s, and needs a sample of members that a repeated count keeps.
- **The fourth round is no longer empty,** because the initial nodes give it leaves. Its 1.3 s are the columns' download and the members' binning.
- **The links idle for half of each network round.** Counts could travel then, which would save about 4 s, but a job has only one open sum.
- **The first five rule rounds mostly fit the counted columns' additive effect.** The leader could fit those few coefficients on the step rows, which might save two or three rounds. It was not built.
