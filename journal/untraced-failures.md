# Failures before 0.4.0 whose cause was not traced

**Found by** model developers, on unreleased commits. None has a test of its own, and later fixes may cover them.

| Where | Symptom |
|---|---|
| The deterministic simulation, with `--workload system --first-seed 5489 --count 1` on c4704e6 | The checker reported "version 20 lowers a weight without a cause", in 1 of 500 schedules |
| Fault campaigns on be5aa95, in 3 of 3 runs | After restarts, healthy followers reported "most members cannot reach it" for 90 s. These runs precede the fix of [the empty roster](empty-roster-after-restart.md) |
| A submission of 16.7 million rows, on overloaded cores | The client's event loop stalled, so a status poll took 20 s despite its timeout of 2 s. The submission succeeded |
| `tests/coordinator/test_table_corruptions.py`, case `9-empty_for_fraud`, once | A harmful model was promoted |
