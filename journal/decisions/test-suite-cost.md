# The CPU time of the test suite

**Problem.** `make test` should take under 15 minutes on two cores. At ea3aaf0, its 1,835 tests used 31.7 CPU-minutes,
and installation and type checks two more. All figures are single runs on a shared machine of 32 vCPUs, where load also inflates CPU time.

| Cause | Cost | Change |
|---|---|---|
| Each mutation test searched from seed 0 for a schedule that detects it | 250 s | It starts at a seed that is known to, and may still try 2,000 |
| A full garbage collection after each test module | 68 s | Objects from the imports are frozen |
| Each subprocess compiled its imports if `PYTHONDONTWRITEBYTECODE` was set | 1.25 s per replica, against 0.74 | `make test` clears it |
| Row norms from 16 random products | 28-33% of the in-process jobs | Dense layers now have [exact norms](row-hiding-limits.md) |
| The longest file ran last | One idle core | Files keep their order |
| ONNX Runtime's idle threads spun; pip compiled every development package | Not measured alone | One thread; `--no-compile` |

Tuning `malloc` had no effect.

| Fresh clone on two vCPUs, with installation | Tests | Load | Wall time | CPU-minutes |
|---|---|---|---|---|
| 3607a5a | 1,855 | 16-50 | 17 min 38 s | 27.2 |
| b5ec70c | 1,971 | 55-129 | 19 min 21 s | 29.3 |
| 1698395 | 1,974 | 18-66 | 20 min 13 s | 31.1 |

**The goal is missed.** New tests used up part of the gain, and an idle machine was not measured. Most of the remaining time is in whole jobs,
on real replicas or in process. Shorter jobs would weaken those tests.

A change of the protocol makes the stored seeds stale. That costs only time: one such seed added 114 s.

## Release 0.5.0

One run each, with 32 vCPUs and a load of 45 to 95, which inflates the CPU time.

| Command | Commit | Tests | Workers | Wall time | CPU-minutes |
|---|---|---|---|---|---|
| The whole suite | 038999c1 | 6,737 | 10 | 29 min | 123 |
| `make test-fast` | This entry's | 3,758 | 8 | 3 min 7 s | 10.4 |

`make test-fast` omits the modules that used over 10 s in the first run. Its CPU time is 78 s for each of 8 cores.
The whole suite no longer fits two cores in 15 minutes.
