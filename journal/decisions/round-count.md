# Fewer rounds to the target

> Superseded by [short-network-stage.md](short-network-stage.md), apart from the initial nodes.

## Problem

On three sites, `card_window` needed 23 to 31 network rounds and 12 to 25 rounds with rules to reach its target of .9453; .411. A network round took 1.33 s with
300 members and 2.58 s with 1,000, and a round with rules 0.55 and 0.99 s. The goal was the least weighted sum, without a loss in the final model.

Figures are in process, on the test table: the AUC, and the recall at 0.1% false positives. *N* counts network rounds, and *T* the rounds with rules until the model stays at the target.
Seeds differ by about .0002; .003. The test table also selected these changes. No time was measured here.

## Decision

| Change | Its own gain |
|---|---|
| A large job's descent ends once it gains little for its bytes (`round_cost.py`). Warm-ups and waiting rounds shrink too | N falls from 27-35 to 18-24, and in a warm start from 10 to 7-9 |
| The leader grows two levels of nodes on the step rows (`initial_nodes.py`) | About 1.5 rounds in jobs, and 2 on summed vectors. One level gave nearly as much, and four no more |
| The final blend has less of a shortened network | On five seeds, a share of 0 for 0.1 gained .001 to .003 recall at an equal AUC |

| Case | N before; after | T before; after |
|---|---|---|
| `card_window`, seeds 11-15 | 28-35; 18, 19, 21, 23, 24 | About 20; 19, 19, 20, 24, 26 |
| `card_window-1000`, two seeds | 23 on three sites; 17, 19 | About 20; 21, 28 |
| The next day's warm start, three seeds | 10 on three sites; 7, 7, 9 | 16; 16, 19, 24 |
| `card_window-900k`, two seeds, target .9470; .380 | 22, 25; 18, 23 | 15, 16; 15, 13 |

T includes about three rounds that [the shared counting cells](count-sketch.md) cost. A warm start needs about 60% of a cold job's weighted rounds, **but little less than it did before.**

## Final quality

These compare c61e260f with f866f268, which also has the shared counting cells and the small terms' rotation. Seeds 7101 to 7105 had no part in tuning. Cells are the median, and the worst.

    python -m benchmarks.quality.window.compare card_window instant_scams bank_pilot --cases in-process --seeds 7101 7102 7103 7104 7105

| Table | Before | After | Median versions |
|---|---|---|---|
| `card_window` | .9484 (.9483); .435 (.432) | .9482 (.9480); .435 (.434) | 186; 173 |
| `instant_scams` | .9386 (**.9301**); .294 (**.226**) | .9383 (.9368); .296 (.290) | 181; 182 |
| `bank_pilot` | .9347 (.9338); .237 (.225) | .9349 (.9345); .234 (.229) | 63; 68 |

The bold run [excluded its largest bank](../bugs/training/excluded-largest-bank.md). `instant_scams` has since lost its initial nodes again.

## The network stage

One seed, with fixed lengths:

| N | 6 | 10 | 15 | 29 |
|---|---|---|---|---|
| The network | .9263; .258 | .9297; .278 | .9317; .294 | .9332; .297 |
| After 40 rounds with rules | .9453; .398 | .9462; .410 | .9471; .419 | .9473; .425 |

- **A shorter refinement was faster, and lost too much.** With N of 12 to 18, T was 18 to 40. Six final models had .9478 to .9483, and .426 to .434, against .9485; .437.
- **Every table with a long update** was first shortened. rules-1200k, whose descent is stable, then ended at .9165; .230 against .9176; .236 (one seed). So only [large jobs](large-jobs.md) are.
- **The descent must end early.** One that ended at its overshoot, in round 7, needed 21 rounds for the network of 14.
- Less damping, more momentum, more iterations, a faster ramp, larger batches and six initial steps changed round 12 by -.0013 to +.0003.

## The rules

**Wrong guess: the first rounds are the slow part.** Four rounds give two thirds of the gain to the target. After that, each doubling of the rounds adds about .0015.
Three two-level designs of 32 runs on summed vectors changed the constants. Cells are the change after 16 or 20 rounds, in units of .0001 and .001, with a standard error of about 1.
The first two rows are from single runs.

| Change | Effect |
|---|---|
| All 115 columns in every probe; splits without the round's lag; a second Newton step; momentum | At most +1, on a seed that was 4 above the mean |
| Requests of 32,000 and 512 splits | +7; +4. The bytes cost as much as the rounds save |
| Six cells for ten, and 40 root splits | +2; +1. Nothing in whole jobs or after 150 rounds, and twice the probes |
| A leaf scale of 0.8 for 1.5 | +2; +1. Not adopted, because screening was tuned for 1.5 |
| A tail ratio of 12 for 6 | -2; +2 |
| A learning rate of .5 | 0; -1. At .65, a further design had a run that diverged by several hundredths |
| Priorities, column weights, the ridge and the network's decay | At most +1 |

## Missing and hostile members

Each row is one pair of `card_window` jobs, after 16 rounds with rules. Attacks include `count_inflation`. No final model was compared.

| Case | The whole stage | The short stage | Adopted |
|---|---|---|---|
| A large set's `shared_noise@0.12` | .9397; .372 | **.9368; .340** | .9404; .371 |
| The same, another seed | .9393; .365 | | .9401; .368 |
| A small set's | .9416; .375 | .9419; .383 | .9406; .367 |
| A small set's `isotropic_noise` | .9415; .380 | .9409; .371 | |
| The same, another seed | .9419; .380 | | **.9365; .331** |
| A small set's `input_injection@1` and false splits | .9408; .367 | Identical | |
| A large set's `shared_noise@0.12` in a warm start | .9386; .357 | .9374; .350 | .9363; .343 |
| Slow members with a tenth of the fraud rows | .9424; .390 | **.9414; .377** | |

Screening lowered the large set only after the descent had ended, so two rounds that lack rows now resume it. The slow members' job had the whole network stage, and lost
by its initial nodes alone: the counting rounds wait, so no row seemed to be missing. Those nodes now need a cost ratio above 1.
In the warm start, the set kept a weight of .18 in the counts, against .02, so a round that lacks rows restores refinement's warm-up.
**That did not help this run:** with 12 network rounds, the set still had .17. So the length does not decide that weight, and one pair cannot separate a loss from chance.
**The loss under the second `isotropic_noise` is unexplained.** That job had 29 network rounds and the better network, and its attackers had a weight of .05 in the counts, against .02.
Its first rules gained far less, as if a counted column had been rejected. Two attacked pairs on `card_window-900k` were identical.

## All speed changes together

These are the medians of the unused seeds 7101 to 7105 in process, as AUC and recall at 0.1%.

| Table | c61e260f | b6472993 |
|---|---|---|
| `card_window` | .9484; .435 | .9483; .435 |
| `instant_scams` | .9386; .294 | .9380; .294 |
| `bank_pilot` | .9347; .237 | .9350; .236 |

## What stands in the way

The recall reaches its target last, and follows the network's refinement. A warm start discards its parent's rules, so it repeats all of T. Keeping them would put it at the target
in its first version, but their counted columns have the old rows' labels, and the model would grow each day. That was not built.
