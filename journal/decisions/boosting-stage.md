# The boosting stage in a real job

## Problem

A simulation on summed vectors showed that trees after the network close most of the gap to pooled LightGBM. It had no masks, no
log, no slow members and no failures. The round machinery assumed that every sum is a gradient, and that a version and its broadcast
hold the whole model. A boosted model grows to thousands of rules, and a job to hundreds of rounds.

## One round machine

`JobLeader._run_round` interleaved the masked sum with the network's eight phases. It is now three parts: `SumRound` collects, screens
and opens; a `JobDriver` gives the request and applies the sum; `JobLeader` commits. The rules for a sum's terms moved from the
network's planner to `SumPlanner`.

| Option | Outcome |
|---|---|
| A second `JobDriver` for boosting | Rejected. The in-process runner has no drivers, so the stage would exist twice, and the quality benchmarks would measure the copy |
| A second `Trainer` behind the same driver | Chosen. `StagedTrainer` switches in the version that would end the network stage. A job that is not training, such as an evaluation, gets its own driver |
| Moving `Trainer` and `Engine` to a new module, to break the import cycle | Not needed. With two trainers, the values between the phases are opaque, so the protocol no longer imports their types |

The switch happens inside one version, so there is no state between the stages from which a new leader would have to recover.

## How a version carries its model

On card_window, the network's weights take 300 KB, and a round adds about 2 KB of rules.

| Option | Log bytes per boosting version | Entries read for one version |
|---|---|---|
| The whole model in every version | 300 KB, plus 2 KB per earlier round (calculated: 180 MB for 300 rounds) | 1 |
| Only the new rules | 2 KB | Up to 300, of 250 KB each, on the event loop |
| The last `n & -n` increments (chosen) | About 10 KB, and the first increment again in 9 versions | At most 10 |

The last version holds the finished ensemble, so an export or a promotion reads one entry.

A member could keep only its scores and apply each round's rules. Its update would then depend on what it had been sent before, and every
wrapper of `compute_update`, such as an attack, would have to pass that history on. Instead the session keeps the increments and joins them to
each broadcast. An update is a function of that one value, and the trainer's bins and scores are a cache. The join copies under 1 MB.

A worker knows each subscriber's newest version, so it sends exactly the missing increments. No request for them exists, and a gap closes the connection.

The stage shares 8,192 fraud and 24,576 legitimate scores per round, not the network's whole batches. That lowers a version's pool entries
from 540 KB to about 75 KB on card_window.

## Work that must not run on an event loop

The first real run showed three long steps, each of which can exceed a 3 s limit for silence.

- **Numba's compilation** takes 5 s on an idle core, and took 10 s on a loaded machine. The leader does it in a task, and its workers then load the cache.
  A background thread at the start of each job would hide it, but every process would pay a second and 100 MB, also for jobs that never boost.
- **A member's first update** bins and scores all its rows: 6 µs per row on card_window. It runs in the executor, as does any update after more than four missed rounds.
- **A worker's evaluation of a whole ensemble,** after a failover and for the last version. It takes about 0.3 µs per row and 250 rules, which is 2 s for
  a batch of 65,536 rows and 30,000 rules (calculated). The leader sends about 2,000 rules per step.

## Slow members

A split needs a member's rows in one round, and the rule's value needs them in the next. So waiting in every eighth round, the first idea,
would almost never give a rule of theirs. The waiting rounds are consecutive, and come last. Two always run, and cost nothing without slow members.
If one adds members, there are 12.

The test for this failed at first, with an AUC of 0.45 on the slow members' pattern. The schedule was right, but the norm screen had excluded the holders of a
pattern that the reference lacks.

A run of card_window with 10% slow members then showed that none of them reached a boosting round. A member computed its first update in the executor,
discarded it, and computed it again. Two delays of 3 s exceeded the 6 s that a round waits. The member now sends the executor's result if its model is still the newest.

## The step rows' weight

The step rows count as one more member, with the same share of both classes. On bank_pilot that share is 48%, so 24,576 legitimate step rows stand beside a million of
the members'. The grower was first given the sum of both counts, and so underestimated the sampling variance tenfold. It now gets the effective count.
After 20 boosting rounds of the first grower, one seed had a held-out AUC of .9164 with the sum and .9175 with the effective count. Both were below the network's .9308.
Removing the noise on shared scores changed nothing (.9202 against .9201).

## Explicit round counts

`rounds` still gives exactly that many versions. Below 70, the job is the network alone, as before. From 70, the network gets 60 rounds and boosting the rest.
Letting the network stop at its plateau there would need a second kind of round limit in its schedule, for jobs that few people run.

## Faults

`python -m benchmarks.faults.deterministic_simulation --workload boosting --first-seed 100 --count 600` found no violation in 11,212 versions.
In 524 boosting rounds the leader or the helper had changed, and 154 of those were a stage's first. Beside the history checker, each schedule checks that members
computed from exactly the log's increments, and that every version's exported model has its recorded metrics.

## The time of a round

On card_window with three sites, a round has about 0.26 s of network trips, and its uploads take 0.15 s on the two links (calculated). The profile of
one round showed 1.9 CPU seconds over all roles, of which the two compiled loops at the members took 1.2. The leader's step took 12 ms, and its snapshot 25 ms.

Every round waits for the largest member, which samples 454,000 rows. It now divides them among three threads, if its machine has four cores or more.
Alone, three alternating runs of its update took 0.28 to 0.33 s on one thread and 0.10 to 0.11 s on three, with a peak of 797 MiB. In a whole simulation on a
machine with a load of 60, the change was not measurable: a round took 0.7 to 1.1 s either way.

## When the stage ends

The grower's first rule was a round limit by the count of fraud rows. It ran 45 to 60 rounds on two tables where rules gain nothing. So the schedule also ends the stage
when the mean validation AUC of its last third exceeds that of its middle third by less than a threshold. Each cell has the rounds and the gain in held-out AUC, from one
recorded job per table, cut where the rule would end it.

| Table | Round limit alone | 0.00005 (chosen) | 0.0001 | 0.0003 |
|---|---|---|---|---|
| The demo's | 63; +.0009 | 54; +.0004 | 51; +.0005 | 22; +.0004 |
| mixed, 4,000 fraud rows | 38; -.0008 | 17; -.0007 | 17; -.0007 | 17; -.0007 |
| bank_pilot | 42; +.0019 | 42; +.0019 | 42; +.0019 | 21; +.0017 |
| census | 63; +.0025 | 63; +.0025 | 21; +.0017 | 20; +.0016 |
| stops | 30; +.0005 | 21; +.0001 | 21; +.0001 | 20; +.0001 |

A higher threshold would shorten the demo, whose 250 validation fraud rows drift by more than that, but it costs census a third of its gain. These gains are before the final blend.

## What the default changed in the tests

A trial of the whole suite with the stage on had 12 failures that the stage caused. Nine read the network's state or broadcast from every version, or its round limit.
Two compared a job with and without noise, on tables of fixed prices. With 250 prices, the network has an AUC of .7025 without noise and .6996 with it, and the boosted
model .8828 and .8752. So noise costs the whole job .008 there, above those tests' limit of .005, while boosting gains .18. They now measure the network stage alone.
The last was a finding against an honest member by the first, simple screen.

## Whole jobs

Single runs of `fedauc simulate` with `benchmarks/three_sites.toml`, on a 32-core machine with a load of 50 to 75. The times are upper bounds.

| Table | Network | Boosting | Held-out AUC | Log |
|---|---|---|---|---|
| card_window | 43 rounds, 185 s | 27 rounds, 28 s; 0.63 to 0.81 s a round | .9448 to .9464 | 158 MiB |
| bank_pilot | 31 rounds, about 38 s | 34 rounds, about 23 s; 0.44 to 0.52 s a round | .9316 to .9378 | 50 MiB |
| instant_scams, at a load of 20 to 30 | 30 rounds, 118 s | 153 rounds, 166 s; 0.8 to 1.4 s a round | .9410 to .9485 | 126 MiB |

On card_window, the network stage is most of both the time and the log. There, the plateau rule ended the stage while it still gained: 4,096 validation fraud rows cannot
resolve its late gains.

The check of exported models in the fault schedules first required bit-equal metrics. One seed then failed by one float32 step in a score, because the workers add
the increments in another order than a whole ensemble does. It now allows a relative error of 0.00001.

## Open: slow and hostile members together

With 10% slow members, 5% `ipm` members and a leader crash, card_window's boosting versions had a held-out AUC near .937, below the network's .9436. That run's final blend
had .9430, after 132 s. In a second run, with the plateau rule ignored while the members' sums show a gain, the versions were still near .937 after 115 rounds. It was stopped
at 235 s, before its waiting rounds. Whether the absent or the hostile members cause the loss was not measured. A validation AUC clearly below the network's should end the stage.

## A stage below the network

With 10% slow members, 5% `ipm` attackers and a leader crash, card_window's boosting versions had a held-out AUC near .937, against the network's .944. The sums still
showed a gain, which overrides the validation plateau, so the stage ran for over 115 rounds. That gain now counts only while the validation AUC is within 0.002 of
the network's. This ends such a stage; it does not remove the loss, whose cause is not isolated. That job was not run again.
