# When a round waits for slow members

> Superseded by [one-stopping-rule.md](one-stopping-rule.md) in its rules for stopping and selection.

## Problem

Every way of applying stale gradients ruined the Gauss-Newton step. Final AUC in the prototype, with 10% slow members:

| Policy | mixed-1000 | regional-300 | flights |
|---|---|---|---|
| Never wait | .9316 | .9239 | .8961 |
| A late update counts once, with weight `sqrt(1 + missed)` | .9286 | .9578 | .8936 |
| Cached gradients (SAG) | .8968 | .8672 | .8097 |
| Cached, corrected by the curvature (CIAG) | .8913 | .9454 | .8495 |
| Wait in rounds 16, 20, ..., 40 | .9354 | .9734 | .8996 |
| 20 prompt rounds, then 10 waiting rounds | .9359 | .9731 | .9005 |

A waiting round costs up to 5 s, so the question is where a few of them do most.

## Options

Jobs of 30 rounds with five waiting rounds, one seed, screening off. The slow members include the largest,
third and fifth largest fraud holders. Cells are the AUC lost against no slow members.

| Waiting rounds | flights | mixed-12 | regional-300 |
|---|---|---|---|
| 14, 18, 22, 26, 30 | .0033 | .0091 | .0019 |
| **26 to 30** | .0028 | .0064 | .0017 |
| 26 to 30, reference weight times `1 + 4 * absent share` | .0026 | .0096 | .0010 |
| 26 to 30, with a random 10% slow | .0016 | .0028 | .0003 |

Prompt rounds undo a waiting round: on mixed-12 the AUC fell between them. So the waiting rounds come
last. The reference rows stand in for absent members only by their own count, `n / (n + present rows)`.
A larger weight gained on regional-300 and lost on mixed-12, probably by overfitting them. They are enough
to come within 0.005 of pooled on regional-300 by about round 15 with no waiting round; without
them the prototype stayed at .9239.

Five rounds are too few when three of twelve members are slow, so the count is not fixed: the job waits
until the validation AUC is on a plateau again. That costs time where slow members matter, and nothing
where nobody is slow. Its costs: the 0.002 target comes later than with early waiting rounds (round 24
against 17 on regional-300), and a slow member is screened only in the last rounds.

## Three phases

Under that rule, a job with slow members had 4-19 waiting rounds of 5 s each. Traces with three seeds showed two things.

- One undamped waiting round learns a slow member's rare pattern (.62-.82 to .93-.98). The next overshoots, and the validation AUC
  falls by .001-.003. That dip made selection return a version from before the slow members.
- Later waiting rounds mostly continue a descent that prompt rounds could do at a fifteenth of the time.

So the descent ends on its own plateau, refinement follows ([tail-loss.md](tail-loss.md)), and at least two damped waiting rounds come last.

| Tried | Result |
|---|---|
| Exactly two waiting rounds | Rare patterns of regional-300 reached .97, but a test pattern only .80 of .92. Continuing while the slow members' own AUC rises gave .89 |
| Less damping, more momentum or a shorter average in the waiting rounds | At most +.0002 on mixed-1000 and +.0006 on regional-1000 after three rounds. Not adopted |
| Selection within two standard errors | regional-1000 ended once with its first refinement round's weights |
| Within .002 plus one standard error | A warm start on reversed labels lost .0021 |

The first descent rule was too eager: mixed-1000 stalls for about four rounds before it finds its last patterns, and one cluster run ended
at .9329. Replayed on six descents of 32 rounds, which end at .9364:

| Window | Least gain per round | Rounds | AUC: mean | Worst |
|---|---|---|---|---|
| 3 | .0003 | 18.7 | .9342 | .9326 |
| 3 | .00017 | 21.8 | .9351 | .9342 |
| 4 | .0002 | 21.7 | .9350 | .9338 |
| **5** | **.0002** | 24.3 | .9353 | .9343 |
| 5 | .00015 | 28.2 | .9359 | .9345 |

The cost: a job without slow members has more rounds than before, because refinement comes on top.

## Fewer rounds to the target

Two-level designs of 64 and 32 runs per table, with the members merged into 20. Cells are the change of round 12's AUC in units of .0001, with
a standard error of 3-4. One round is worth about 8.

| Change | mixed-1000 | regional-1000 |
|---|---|---|
| **Ramp of 7 steps for 9**; 4 for 7 | +14; -19 | +18; -36 |
| Trust region 2 for 1.2; 0.75 | -9; -14 | -14; -17 |
| Target curvature ratio 0.9 for 0.7 (**0.85** adopted) | +4 | +6 |
| 8,192 curvature rows, which double the step's time | +8 | +20 |
| 14 iterations for 10 | -2 | +8 |
| 30,000 candidate rows for 10,240 | -2 | 0 |
| Input L1 penalty 4.8e-4 for 3.6e-4 | -3 | -29 |

Twice the candidates saved 0.6 ± 0.4 rounds with all 1,000 members, and were adopted. Reweighting the L1 penalty between two solves of seven iterations, from
the pretraining prototype, saved under one round for 40% more products, and was not. With six seeds, the ramp of 7 needs 12.3 rounds, and that of 9 needs 13.3.

The faster ramp cost ledger-40 .003 (six seeds): its penalty is stronger, and removed a weak pattern before it was found. The penalty now rises at the same
rate for every row count, so a stronger one takes longer. With that and the longer descent, ledger-40 went from .9005 to .9051.

## Real conditions

With the leader killed at version 5, the whole job fell from 64 to 33 s on mixed-1000, and from 58 to 37 s on regional-1000. The goal was half.
regional-1000 reached its target in rounds 27-39 instead of 20-24 (three runs).

The descent is not slower. In process, with slow and hostile members, round 20 has a mean AUC of .9634 over three seeds, and .9630 on aceec95. With the
hostile members absent it has .9631, with a ramp of 9 steps .9634, and with three quarters of the L1 penalty .9642. The target, .9632, is near the
best that the prompt members reach alone, so small differences probably move its round a lot. That was not confirmed on a cluster.

A cluster run later confirmed it. With one seed's slow members, the prompt rounds levelled off at .9624-.9630 from round 18, and the first waiting round passed
the target. With another's, round 15 passed it. In process, 10% slow members lower round 20 by .003, which is six rounds of progress. [Initial steps](initial-steps.md)
raise that round by .0016. Earlier waiting rounds would cost more than they save, at 5 s each. The final AUC after four waiting rounds, on two seeds:

| | Slow members that matter | Others |
|---|---|---|
| A descent of 19 rounds | .9671 | .9681 |
| A damping gain of 3; 1.5 in the waiting rounds | .9674; .9677 | .9681; .9680 |
| **A descent of 25 rounds** | .9681 | .9684 |

Six prompt rounds take half as long as one waiting round. So the descent's least gain is halved while members are missing.

## A shorter end

With the initial steps, and six rounds after the descent. Final AUC and recall at 0.1%, means of four seeds with all members:

| Rounds | mixed-1000 | regional-1000 |
|---|---|---|
| 22 | .9362; .132 | .9677; .509 |
| 25 | .9365; .126 | .9687; .507 |
| 32 | .9373; .134 | .9697; .516 |
| aceec95 (other seeds) | .9364; .119 | .9687; .396 |

Descent rules, replayed on two to four curves per table that end at round 26. Cells are the range of the last round, and its mean AUC.

| Window; least gain | mixed-1000 | regional-1000 | mixed-12 | wide-1000 |
|---|---|---|---|---|
| 5; .0002 | 22-24; .9363 | 21-26; .9689 | 23-25; .9356 | 26; .9344 |
| 4; .0003 | 15-22; .9357 | 18-22; .9680 | 21-22; .9346 | 19-26; .9329 |
| **4; .0004** | 15-21; .9355 | 17-21; .9679 | 15-22; .9347 | 18; .9312 |
| 3; .0005 | 15-19; .9349 | 16-19; .9674 | 15-19; .9347 | 16-17; .9310 |
| Always 18 rounds | .9357 | .9678 | .9346 | .9312 |

A fixed length is as good as a rule of the same mean length, because the validation AUC's noise decides the round. So the least length rose from 15
to 20 steps, and to 24 for a wide table, and the rule only extends a descent that still gains quickly. Refinement's window fell from 3 to 2.

## What remains under real conditions

Three jobs of regional-1000 with the early crash (40e0a70, seeds 311-313, 32 cores beside a test run) took 30.5, 36.0 and 26.0 s.
Their 3, 4 and 3 rounds with over 950 members took 15.6, 20.7 and 12.4 s, so about half of a job is the wait for slow members.
The first commit took 2.4-2.8 s, and the other 29 to 37 rounds 11-13 s.
