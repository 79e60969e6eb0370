# Changing replicas above the log

[generations-in-the-log.md](generations-in-the-log.md) covers the consensus core. This entry covers the processes, the
handshakes and `fedauc reconfigure`.

## Problem

In 0.4.0 the replicas' count and addresses were fixed in every party's TOML file. A restore took six manual steps, and ended with
a restart of every member. The expected failures showed that a running member refused a restored history, and kept a discarded model.

## Decisions

**The process rebuilds its `Replica` for each generation.** The log service can change its generation in place, which would keep the
members' connections. But the peers, the heartbeat thread, the masking roles, the dashboard and the workers would each need a
second way to learn the replicas, and a forced generation can make the applied state newer than the log. A rebuild has one path, that of a
restart, without the imports. It costs each member one refused and one accepted handshake per replica. The in-place variant was not built, so its
gain is unmeasured. The control socket stays open meanwhile, so that a forced change does not omit a replica that is only being rebuilt.

**Pins travel in the WebSocket handshake's headers.** Every kind of connection passes through `transport.endpoints`, so no message
needed a new field, and no message crosses generations. Equal pins cost one digest each way. A server with another digest adds its record. A client
that is not behind dials once more with its own. Sending the record every time would add it to each handshake of a reconnection storm.

**A record has an address only for an added or moved replica.** The first design let the record override every TOML address. That would have
broken each party that had put a local proxy into its own file, at the first `reconfigure`.

**`enroll` records a pending change with the new key.** `reconfigure` names only the directory that answers with that key. Taking
whichever directory answers at the address would readmit an old machine.

**The command keeps no progress of its own.** It derives each step from the replicas' reports, and starts again whenever its pin moves,
also by its own record. The last pass finds nothing to change. So a repetition after an interruption runs the same code as a
first run.

**Requests that change a role carry the authority's signature** on the connection's certificate. An empty replica cannot know that an operator is revoked.

**A discarded model is renamed.** Deleting it could destroy the last copy, and keeping its name lets a bank score with a model that the
cluster no longer has. A member does this only under a forced generation, because a cluster that merely lost its log sends the same messages.

## Gaps between commits

`python -m benchmarks.faults.replica_changes DATA` gives the longest time in seconds between two commits that a client sees. The goal is 5 s.
Each row is one run on loopback, at low priority on a shared 32-core machine. The runs with 100 members miss the goal when that machine is overloaded.
Separate sites and 1,000 members are unmeasured.

| Members | Load average | Round without a change | Grow to 5 | Move | Replace a disk | Shrink to 4 | Shrink to 3 |
|---|---|---|---|---|---|---|---|
| 4 | 35 to 40 at the start | 0.58 | 1.9 | 1.3 | 2.2 | 1.5 | 1.9 |
| 4 | 35 to 40 at the start | 0.36 | 1.8 | 1.4 | 1.1 | 0.8 | 0.6 |
| 4 | 35 to 40 at the start | 0.28 | 1.1 | 1.2 | 1.4 | 0.9 | 0.9 |
| 100 | 11 at the start | 0.30 | 1.7 | 1.8 | 1.5 | 1.4 | 1.2 |
| 100 | 74 to 88 | 1.44 | 9.0 | 5.5 | 5.5 | 7.2 | 2.9 |
| 100 | 100 to 130 | 1.77 | 12.7 | 10.6 | 8.2 | 10.1 | 8.2 |

A separate run made 19 random changes during one job, and killed replicas or the command during each. No reported version changed.
The regression cases on replacement and restore pass with `reconfigure` added to their steps.

## Wrong guesses

- The command looked for the leader only under the parent's keys. It found none after an operator had installed a new key on the running leader.
- A test expected a conflict after a restore with an outdated operator directory. There was none: the running members had already
  given the missing generation to the sealed replicas, from which the command learned it. A conflict needs members that are offline during the restore.
- The check of the archive was the only request without a retry. A replica that was being rebuilt failed the command, in a test under load and in a run with random kills.
- A refused handshake can raise its error before the moved pin cancels the caller. `run_per_generation` now also repeats after such an error.

## Ported tests

| Removed | Outcome |
|---|---|
| `known_issues/test_member_model_file.py` (3 cases) | Fixed. `member/test_restored_history.py` has them, each also without a forced generation |
| `test_runbook.py::test_restore_of_a_backup_continues_from_its_version` | `test_restore.py::test_running_members_train_on_the_history_of_a_copy` |
| `test_runbook.py`'s revoked machine, and `test_manual_procedures.py` | The same scenarios with `reconfigure`. The old machine must now seal itself |
