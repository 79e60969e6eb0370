# A fair comparison with Flower

**Problem.** A speed claim against Flower means something only if Flower runs as well as a careful
user could make it run, on the same files, features and network. `benchmarks/peers/flower/` has three
setups on Flower 1.42's legacy gRPC mode, without TLS, persistence, replication or screening:

| Setup | What it measures |
|---|---|
| `empty` | Flower's overhead: FedAvg whose clients return the weights unchanged |
| `fedadam` | FedAdam with local steps on class-weighted cross-entropy, tuned below |
| `one-step` | fedauc's own engine, imported, as a Flower strategy |

**Every time in this file is one run on a shared 32-core machine with a load average of 15-45.**
The times chose between options; docs/benchmarks.md has the figures to quote. AUCs come from
`benchmarks.peers.flower.tune`, which runs the same algorithms without a network. For the same settings
the two drivers gave the same final AUC (0.93392). fedauc's defaults were still changing, so the
`one-step` AUCs belong to the defaults of that hour (150 rounds, later 160).

Targets (pooled reference minus 0.002): mixed-300 0.9343, mixed-1000 0.9319, regional-300 0.9702,
regional-1000 0.9662.

## What Flower is given

- The server has its own core; clients have the rest, with one process per core.
- Raw bytes instead of NumPy serialization, and bfloat16 uploads.
- The held-out AUC is computed in another process, and a model counts from the moment that it is
  aggregated. Scoring on the server would add about 60 ms to each round.
- The held-out table, the feature spec, the row counts and who is slow are known before the clock
  starts. Files load largest first, and the slowest clients get their instructions first.
- No `min_class_rows`, so small members contribute. Hostile members and faults in a scenario file
  are ignored.

## System options

| Option | Median round | Decision |
|---|---|---|
| `empty`, 300 clients, 4 processes, 8 / 32 / 128 workers | 0.40 / 0.27 / 0.31 s | |
| The same with 8 processes | 0.24 / 0.23 / 0.22 s | 32 workers |
| `SCHED_BATCH` on the server, two runs (without: 0.31, 0.19 s) | 0.18, 0.26 s | Noise; not kept |
| GIL switch interval of 0.1 s, two runs | 0.18, 0.21 s | Noise; not kept |
| `empty`, 900 clients, 30-80 ms round trips, 128 / 1,000 workers | 0.83 / 0.98 s | 128, plus one per slow client |
| `one-step`, 100 of 1,000 clients, 16 processes with 16 / 64 workers; 31 with 32 | 0.19 / 0.23; 0.12 s | One process per core |

The server's one core is the limit, at 0.65-0.9 ms per client and round. An independent script with
Flower's stock `FedAvg` and `NumPyClient` took 0.71 s at 1,000 clients, and `empty` took 0.66 s.

Reading each member's file on that member's own thread kept 7.7 GB at 300 members; two loader
threads per process keep 1.8 GB (3 processes). Each client process costs 0.15-0.25 GB, so
`peak_memory_mib`, which is the sampled PSS of all processes, says more about
`--client-process-count` than about Flower.

## Client sampling: the wrong guess

I expected sampling to be useless, because a few members hold most of the fraud. It is Flower's
largest gain. With selection rates proportional to class shares, large members are in every round,
small ones take turns with larger batches, and a round costs a fraction of the messages.
Final AUC of `one-step`, worst to best of three or four seeds:

| Data | Clients per round | Rounds | AUC | Seeds at target |
|---|---|---|---|---|
| mixed-300 | 300 | 150 | 0.9347-0.9356 | 3 of 3 |
| | 40 | 150 / 200 | 0.9327-0.9342 / 0.9343-0.9376 | 0 / 3 of 3 |
| | 25 | 250 | 0.9338-0.9347 | 2 of 3 |
| | 80 | 200 | 0.9357-0.9374 | 3 of 3 |
| mixed-1000 | 1,000 | 150 | 0.9304-0.9326 | 1 of 3 |
| | 100 | 200 / 250 | 0.9319-0.9331 / 0.9328-0.9341 | 2 / 3 of 3 |
| | 200 | 200 / 250 | 0.9318-0.9350 / 0.9328-0.9353 | 2 / 3 of 3 |
| regional-300 | 300 | 150 | 0.9705-0.9715 | 3 of 3 |
| | 40 | 250 | 0.9690-0.9708 | 2 of 3 |
| | 80 | 200 | 0.9710-0.9723 | 4 of 4 |
| regional-1000 | 1,000 | 150 | 0.9664-0.9672 | 4 of 4 |
| | 100 | 250 | 0.9641-0.9649 | 0 of 4 |
| | 200 | 200 / 250 | 0.9650-0.9661 / 0.9657-0.9672 | 0 / 3 of 4 |

Where features identify members (regional), sampling costs more. It is off by default, so that the
default run has fedauc's participation; **the better Flower setup is the sampled one**, and a
comparison must report both. The `pairwise` objective tied with `cross-entropy` (mixed-300
0.9344-0.9366, mixed-1000 0.9308-0.9315, regional-300 0.9711-0.9717), so the setup uses cross-entropy.

## Slow members

`delays.toml` has 30-80 ms round trips and 10% of members late by 1-5 s. fedauc's scenario code reads
it, so both systems get the same slow members for the same seed. Flower's `round_timeout` aborts the
late client's stream (`flower_service_servicer.py`); never selecting that client drops the same
updates without waiting, so the benchmark does that instead. `--slow-interval N` selects the slow
members together every N rounds, with N times their weight.

| Policy | Cost | mixed-1000 (100 clients, 300 rounds) | regional-300 (80 clients, 300 rounds) |
|---|---|---|---|
| Wait (`1`) | 5.1 s per round, about 13 minutes per job | As without delays | 0.9727-0.9731 |
| Every 25 rounds | About 5 s per 25 rounds | 0.9336-0.9344 | 0.9708-0.9721 |
| Never (`0`) | None | 0.9321-0.9347 | 0.9652-0.9692: **misses** |

Dropping serves Flower best on mixed, where the slow members of seed 0 hold nothing unique. Another
draw can include a large fraud holder. On regional-1000 (200 clients, 300 rounds) both shortcuts
miss on every seed: 0.9625-0.9638 for never, and 0.9644-0.9657 for every 25 rounds.
An asynchronous server would do better than any of these, but
is no longer Flower's round loop, and was not built.

## Tuning FedAdam

About 590 trials, with 40 of 300 or 100 of 1,000 clients per round unless stated. The search read
the held-out AUC, which favours Flower.

1. **One or two settings at a time** (mixed-300, 1,500 rounds, seed 0, weight decay only, 2 local
   steps). No trial reached the target.

   | Server rate \ weight decay | 0.1 | 0.25 | 0.6 | 1.5 |
   |---|---|---|---|---|
   | 0.01 | 0.9188 | 0.9228 | 0.9207 | 0.9075 |
   | 0.02 | 0.9216 | 0.9248 | 0.9240 | 0.9083 |
   | 0.04 | 0.9228 | 0.9309 | 0.9261 | 0.9096 |
   | 0.08 | 0.9289 | 0.9325 | 0.9210 | 0.9076 |

   Client rates 0.003-0.3 gave 0.924-0.929 with 2 steps and 0.914-0.925 with 8. `beta_1` 0.8 / 0.9 /
   0.95 / 0.98 gave 0.9304 / 0.9275 / 0.9271 / 0.9265. `tau` 1e-3 was 0.001-0.005 below 1e-6.
   Batches from 16,000 to 144,000 rows a round gave 0.926-0.930 without a trend.
2. **Random search** after adding fedauc's kinds of regularization (L1, input noise, dropout), which
   Flower's own FedAdam lacks: local steps {1, 2, 4}, client rate {0.003, 0.03, 0.3}, server rate
   0.04-0.13, weight decay 0.03-0.2, L1 0-0.08, noise 0-0.1, dropout 0-0.3, `beta_1` 0.6-0.9, `beta_2`
   {0.9, 0.95}, decay fraction {0.3, 0.5}. The best at 400 / 800 / 1,500 rounds was 0.9335 / 0.9344 /
   0.9379, and 0.9718 on regional-300 at 800. On mixed the best trials mostly had a client rate of 0.3.
3. **A narrower random search**, the same trials on three data sets (8 steps and client rates up to 0.6
   included). 4 steps, client rate 0.35, server rate 0.12, weight decay 0.03, L1 0.07, noise 0.1 and
   dropout 0.15 were the best on mixed-300 at 450 rounds and on regional-300.
4. **Its edges, on two or three new seeds.** Server rate 0.16, L1 0.1 and 2 steps moved the AUC by
   about the seed noise, except that 2 steps were 0.002-0.008 worse on mixed-1000. L1 became 0.1.
   With all 300 clients and 300 rounds, 4 local steps beat 1 by 0.004.

The chosen defaults on four seeds that the search did not use:

| Data | Clients per round | Rounds | AUC | Seeds at target |
|---|---|---|---|---|
| mixed-300 | 300 | 500 | 0.9358-0.9388 | 4 |
| | 40 / 80 | 600 | 0.9343-0.9368 / 0.9377-0.9387 | 4 / 4 |
| mixed-1000 | 100 | 550 / 750 | 0.9295-0.9330 / 0.9325-0.9345 | 1 / 4 |
| | 1,000 | 500 | 0.9320-0.9355 | 4 |
| regional-300 | 80 | 600 / 800 | 0.9699-0.9721 / 0.9702-0.9726 | 3 / 3 |

Tuned FedAdam reaches the target, which a prototype's three settings (0.902 against 0.9215) had not
suggested, but it needs about three times the rounds of `one-step`. It was not run on regional-1000.

## First runs over gRPC

Seed 0, loaded machine, 12-16 client processes unless stated.

| Data | Setup | Clients | Median round | Time-to-target |
|---|---|---|---|---|
| mixed-300 | `one-step`, 160 rounds | 300 | 0.24 s | 34.6 s |
| mixed-300 | `one-step`, 200 rounds, 31 processes | 40 | 0.061 s | 12.9 s |
| mixed-300 | `fedadam`, 700 rounds, L1 0.07 | 40 | 0.064 s | 47.4 s |
| mixed-1000 | `one-step`, 150 rounds | 1,000 | 0.96 s | 139.7 s |
| mixed-1000 | `one-step`, 250 rounds | 100 | 0.12 s | 39.8 s |
| mixed-1000 | `fedadam`, 900 rounds, L1 0.07 | 100 | 0.13 s | Not reached in 131 s; best 0.9313 |
| mixed-1000, delays | `one-step`, 300 rounds, slow members dropped | 90 | 0.27 s | 52.5 s |
