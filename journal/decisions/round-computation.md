# The computation on a round's critical path

## Problem

On three sites, the links of card_window idle while the leader steps (0.14 to 0.16 s) and creates the snapshot (0.20 to 0.23 s), and while the
largest members compute. The last upload arrived 0.19 to 0.35 s after nine tenths of them in a network round, and 0.04 to 0.21 s after them in a
rule round. The goal was 0.25 s less per network round, and 0.1 s less per rule round.

**The network round's goal is missed, and no gain of a whole network round was measured.** A rule round gains about 0.04 s from the members'
threads, and its step lost about 0.04 s of computation.

## Roofline

CPU milliseconds in one thread, on a loaded machine, from a replay of the leader's recorded inputs. The network has 58,252 weights. The limit
divides the time among eight cores.

| Work | CPU | Limit | Before, on three threads |
|---|---|---|---|
| Step: seven curvature products on 4,096 rows, and the line search | 155 | 20 | 100 |
| Validation: 9,424 rows in float64, and 28,273 in float32 | 110 | 14 | 50 |
| The workers' scores of 172,000 report rows, from the rate of those 9,424 | 750 | 95 | Beside the validation |
| The largest member's gradient, of 32,000 rows | 180 to 290 | 23 to 36 | One thread |
| Its rule round, of 454,000 rows | 240 | 30 | 100 |
| A rule round's step; its snapshot | 62; 29 | | One thread |

So the snapshot's 0.21 s on the sites was not its own work. Seven workers started the evaluation at the same moment, on the same eight cores.
With seven busy processes beside it, a snapshot took 222, 229 and 238 ms instead of 123, 128 and 140.

## Changes

The times are from an idle virtual machine of 32 cores, with three alternating runs of each commit. *In process* is a job of 4 members and
900,000 rows on eight of those cores. Its sums are noisy, which makes the gradient and the snapshot costlier.

| Change | Its own gain, ms | Cost |
|---|---|---|
| The leaves' correlations are estimated in `prepare_step` | A rule round's step: 62 (on the loaded machine) to 10 to 18 | The matrix covers all leaves, and its last bits differ |
| A large network's gradient and row norms use eight threads | The largest member, in process: 561, 459, 504 to 205, 201, 211 | A third more CPU time. Each block has its own generator, so a seeded job with 32,768 dense weights draws other noise |
| A large member's rule round has up to eight parts, not three | 225, 218, 215 to 141, 141, 152 | Other samples from 65,536 rows |
| Scores and bins use eight threads | That member's first boosting round: 585, 502, 574 to 376, 390, 385. The first hard negatives use the same code | None: the bits are the same |
| The curvature's Jacobians and factors use threads | `create_problem`: 143, 147, 154 to 109, 110, 126 | The same change of noise |
| With four or more workers, a network is evaluated after its proposal | On simulated sites, `snapshot`: 144, 139, 144 to 97, 106, 93 | The commit follows the proposal after about 450 ms, not 195. The round's preparation ends at least as late |
| The workers bin their rows during the first boosting round | With the members' gain, that round: 2.15, 1.91, 1.74 s to 1.42, 1.40, 1.39 s | None |
| A worker with three or more cores of its own scores on threads | bank_pilot in `simulate`, on a loaded machine: `evaluate` 187, 65 to 60, 91, which proves nothing | None with the default worker count |

The simulated sites are `benchmarks/three_sites.toml`, with 300 members, 2.4 million rows, 11 workers, and 7 network and 14 boosting rounds.
The first change is in both columns, and the second column's threads were not pinned, unlike the final code.

| Median gap, ms | Before | After |
|---|---|---|
| Network round | 1,415, 1,496, 1,493 | 1,494, 1,505, 1,500 |
| Boosting round | 515, 498, 495 | 458, 483, 455 |

The network round is no faster there. The unpinned step took 20 ms longer, and the evaluation now shares the machine's cores with the members'
gradients, which delayed the close by as much as the snapshot gained. Separate machines have neither cost, but I did not run them.
With four cores, a large member's rule round gains nothing (214 to 289 ms before, 252 to 273 after).

## What failed

**Eight threads on blocks of 512 rows** made the snapshot 2.5 times slower (313 to 333 ms against 123 to 140), and the member's first boosting round
twice as slow. NumPy releases the GIL in each of a block's 45 calls, and each contended handover wakes a halted virtual core. Scoring 28,273 rows:

| Rows per block | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|
| One thread, ms | 75 | 67 | 76 | 83 | 91 |
| Eight threads, ms | 120 | 59 | 32 | 20 | 18 |
| Their context switches | 6,647 | 4,332 | 1,435 | 400 | 105 |

So a thread's block has about 2^27 products. I expected the block size to change no bit, which held with the AVX-512 kernel and not with
Haswell's. A score's matrix products therefore keep 512 rows inside the larger block. `tests/training/test_threads.py` found that.

| Other attempt | Result |
|---|---|
| Six or eight blocks in the curvature product | The step takes 62 to 83 ms, against 64 to 83 with three. A block of 1.6 ms takes 3 ms beside seven others, and the last starts 1 ms late |
| Validation's four arrays on eight threads, without the three parts | 44 to 55 ms, against 48 to 54 |
| Threads without pinning | The step takes 90 to 102 ms, against 62 to 83 |
| Threads for the whitening's eigendecompositions and products | No gain outside the noise |
| Threads, or column-major rows, for the bins' edges | 138 to 107 ms with threads, once per job, for 3,000 context switches; no gain from the layout |
| Evaluating after the proposal with one worker, or in rule rounds | bank_pilot's network round took 924 ms against 752, in single runs on a loaded machine. The evaluation is its longest path |
| A single malloc arena, or higher trim thresholds | No difference |

## Not built

- **A proposal before validation** would save about 0.07 s. But an epoch proposes each version once, so each rejected step and each change of
  phase would end the epoch, at a cost of a second or more.
- **BLAS threads** need no GIL, but they spin and have a barrier, so a busy machine would stall the step. Their count is also global to the process.
- **Stored embeddings** of the validation rows would save about 17 ms for 110 MB per model.
- **Parallel gradients below 32,768 dense weights.** instant_scams has 29,255 weights and bank_pilot 11,000 dense ones, so their members'
  gradients stay on one thread. I did not measure them on threads.

## The fixes since 0.5.0 did not make a round costlier

CPU milliseconds in process, for 932c7495 and c61e260f, run side by side once with seed 7301. So the longer bank_pilot jobs of
[cost-of-the-0-6-fixes.md](cost-of-the-0-6-fixes.md) come from their round counts, and instant_scams' later first commit is not from its first round.

| | bank_pilot, network | bank_pilot, boosting | instant_scams, first round |
|---|---|---|---|
| All members | 447; 466 | 436; 460 | 1,298; 1,264 |
| Preparation | 235; 270 | 16; 17 | 289; 291 |
| Step and snapshot | 179; 184 | 24; 25 | 293; 296 |
| The initial snapshot | 922; 1,101 | | 1,248; 1,303 |

## What now stands in the way

- **The leader's step and validation gain nothing from more than three threads.** Only fewer operations, or other processes, would shorten them.
- **A network round opens 0.35 to 0.5 s after its proposal,** once the curvature, the reference gradients and the screening vectors exist. No
  update is checked earlier. On three sites, half of the 300 updates were checked after 0.66 s and nine tenths after 0.70 s. So once the uploads
  have fewer bytes, this preparation and the vectors' trip to the helper decide the round.
- A rule round's remaining computation is flat with 1,000 members: planning 7 ms, screening 17, the step 17 and the snapshot 27.
