# The simulation harness

`fedauc simulate` is both the benchmark and the fault test, so it must not distort a round, must put
each fault where the scenario says, and must clean up after any death. All figures are from a
32-core machine with a load average of 25-37 from other work, so CPU times are more reliable than
wall times.

## Recording the history

Each update is hashed and each model is checksummed. Thread CPU time per member and round, with an
18.6 KB update and a 39 KB model, three alternating runs:

| Option | Between a model's arrival and the update's departure | Later |
|---|---|---|
| Record at once | 30.6, 32.1, 31.8 µs | 0.1 µs |
| Queue a tuple, write when idle for 3 ms (chosen) | 0.8, 0.9, 0.9 µs | 30.0, 32.6, 32.3 µs |

With 42 members in a process this takes 1.3 ms off the last member's answer. The total CPU time is
the same, so a machine without idle cores gains nothing. A writer thread was not built, because it
would compete for the interpreter lock during the burst.

Payload logging (`--audit`) writes about 20 MB per round at 1,000 members. It is therefore on only
for scenarios with faults, and the benchmarks turn it off.

## Measuring memory

For the 72 processes of a 1,000-member run, reading every PSS took 204 ms of CPU time, during which
the kernel walks each process's page tables. Reading every RSS took 1.2 ms, and listing the process
tree 14 ms. Summed RSS counts pages shared after a fork many times. So RSS is read twice a second,
and PSS only for a process whose RSS has moved by 5%. Copy-on-write that leaves RSS unchanged is
missed until then.

## Placing faults

The injector learns of a version through the operator API, while the job goes on. The guess was that
it would often be several rounds late. With 98 follower pauses and 31 ms rounds it was not:

| | At the version | One later | Later still |
|---|---|---|---|
| Inject when the version is seen | 85 | 13 | 0 |
| Members withhold updates until the injector is ready (chosen) | 93 | 5 | 0 |

The gate stays for another reason: a fault often has to wait seconds for its target, for example for
a wiped replica to recover before the next disk fault, and the job would meanwhile run on or end.
Injecting while the gate is closed would always hit the collection phase. So the round is released
first, the fault follows after a random part of a round, and the gate moves one version on.

A rollback copies the directories of running replicas. Pausing them for a consistent copy would be an
unscheduled fault, and a replica has to repair a torn log anyway.

## Processes and ports

`PR_SET_PDEATHSIG` reaches only direct children, and a paused worker cannot notice that its replica
is gone. A reaper process instead holds a pipe from `simulate` and kills every registered process
group when it closes. A child writes its own id to that pipe before `exec`, so there is no window.

Choosing a free port and closing it races with parallel simulations. It also fails after a kill, when
1,000 redialling members can take the replica's port as a source port. A bound socket that never
listens holds each port for the whole run.

## What failed

- **Starting all members at once.** On two cores shared with other work, 3,000 simultaneous TLS
  handshakes exceeded the 20 s timeout and were retried; a 24 s job took 146 s in all. With 16 members
  connecting per process, no handshake timed out even on one shared core (49 s to connect).
- **`float | tuple[float, float]` for ranges.** With a constraint on the float, msgspec 0.23 reads a
  wrong length and can crash. Ranges are lists of length 2.
- **`excluded_members` as "ever excluded".** Screening excluded 4 of 20 honest members for one to three
  of 150 versions, and the list could not tell them from attackers. It now holds the members that are
  excluded at the end, and `exclusions` holds every case.
