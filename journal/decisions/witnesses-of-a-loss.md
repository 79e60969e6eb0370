# A cluster without an archive notices lost versions

**Problem.** Replicas alone cannot tell two stale copies from a power loss, so a cluster without an archive can lose confirmed versions.
It then went on as if nothing were lost: it answered reads, and reused the version numbers. `fedauc init` also led to such a cluster by default.

**Decision.**

- A member's subscription already names the newest version that it has seen, also in 0.5.0. If more than a quarter of the members, and at
  least two, name one that the leader lacks, the leader appends `VersionsLost` and stops serving. So does every later leader of that history.
- An operator's directory notes the last version of each ended job, and sends those with its next submission.
- A forced generation confirms the loss. It already makes members forget their versions, so no new command was needed.
- `fedauc init` marks the replicas of a deployment on several hosts. They refuse jobs until `reconfigure --archive URL` or `--archive none`.

**Options that were rejected.**

| Option | Why not |
|---|---|
| Stop only while the witnesses are connected | Their restart would let the cluster continue silently |
| A threshold per model | 5% of the cluster can be most of a small model, and could then force a recovery |
| A threshold just above 5% | A false stop costs a recovery of all replicas, while a version needs two thirds of the members |
| A linearizable read before the record | A deposed leader's record never commits anyway |
| A key in `operator.toml` for the archive | An operator's client of 0.5.0 refuses unknown keys |

**What remains.** The versions are still lost, unless a replica or a copy has them. A loss is noticed only through version numbers: not
one of a promotion or a revocation alone, not by members that have restarted since, and not by an operator's commands that only read. Until
the witnesses reconnect, the cluster answers from its shorter log. A model with under a quarter of the members has only the operator as a witness.

**Cost.** One small file write per ended job at the operator, and one more step for a new deployment on several hosts.

**Tests.** `tests/rounds/policy/test_witnesses.py` and `tests/coordinator/procedures/test_archive_choice.py`.
