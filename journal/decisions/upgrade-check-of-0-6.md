# An independent check of the upgrade, the installation and the manual

A model that did not write the code checked commit dfdafcda, before release 0.6.0. The same checks ran earlier on 27f76293, with the same results.
**One statement did not hold:** a stored model of 0.4.0 does not keep every score. Release 0.5.0 already had that fault.

## Upgrades

### Method

Releases 0.4.0 (fc9131d) and 0.5.0 (932c7495) each created a deployment of real processes on one machine: three replicas, two worker hosts and nine members.
The members added one file a day from `fedauc synth --preset cards --members 10 --rows 150000 --fraud-rate 0.04`. A further categorical column had the codes `120`, `201` and `012`, among others.

1. The old release ran a cold job, a warm job and a trial, and revoked a member. With 0.5.0, the deployment also had boosting stages, a second model, an archive, an evaluation,
   an erasure and a revoked analyst. The archive was on SeaweedFS, and in the earlier run also in a directory.
2. It exported every version, and scored 2,000 rows with each. 80 of them had a missing, unknown or differently spelled code.
3. The deployment followed the changelog's steps, with the wheel of the next section. A third deployment, of 0.4.0, first ran 0.5.0 for a `reconfigure` and an erasure.
4. The new release exported and scored every version again, and then trained on. Each evaluation was compared with the rank AUC of the members' pooled new rows.
5. A last erasure took all tables. The replicas' files and a directory archive were searched for 256 bytes of each old table chunk and each inline set of probe rows. The replicas then restarted.

### Results

| Check | From 0.5.0 | From 0.4.0, directly and through 0.5.0 |
|---|---|---|
| Every old version's scores, AUC and 1% threshold: from the cluster, from its old file, and after the last erasure | 71 versions, all equal | 51 and 54 versions, equal **except for 10 of the 2,000 rows** |
| Each old job's last version, from a replica's directory and from the archive | Equal | The same exception |
| Its alerts, probabilities and reasons | Equal | The same exception. Effects differ by up to 2.2e-6 |
| Its ONNX graph | Within 1e-6 | Within 5e-7, with the same exception |
| Warm and cold jobs, promotions, and a rollback to an old version | All members took part: with 0.5.0, with half of them upgraded, and with all | All members took part |
| Evaluations, also of old versions | Exact row counts, and an AUC within 6e-6 | The same |
| Clients of 0.5.0 | An analyst exported every old version, ran a trial and evaluated. A second operator trained and promoted. An auditor read the trail | |
| Revoked keys | Still refused | Still refused |
| Old rows after the last erasure | None found | None found. The erasure of 0.5.0 had left three sets of probe rows, which the new release took |
| `fedauc verify`, exited processes and tracebacks | No fault | No fault |

**The ten rows** spell `201` with a leading space. Release 0.4.0 read that text, and `0201`, as `201`. Releases 0.5.0 and 0.6.0 read both as `120`, which changed scores by up to 4.2.
Since 0.5.0, such a spelling is matched only by its hash, and [these codes have one hash](../bugs/data/codes-with-rotated-digits.md). The known issue now says that an upgrade from 0.4.0 changes those scores.
The first run failed on them. Later runs compared those rows separately, and no source changed. A member of 0.5.0 also scores them unlike a member of 0.6.0 with a new model, as that issue states.

On 27f76293, replicas of 0.5.0 and 0.6.0 refused each other, and named both releases. `roster.json` kept format 3 through jobs and erasures. It had format 4 after the new release's `enroll`.

## Installation

A wheel from a clean clone and a `git+file://` URL were each installed into a new virtual environment of Python 3.11. Each had exactly the package's 691 tracked files, with the dashboard's eight
and `py.typed`. `pip check` passed. From another directory, `fedauc --version` printed 0.6.0, and `fedauc demo` finished without a violation, in 52 and 43 s on a busy machine. The wheel's replicas served the dashboard.

On 27f76293, the README's `make demo`, `synth`, `simulate` and `predict` ran as written in a clean clone, and so did the tutorial after its installation step.
`make demo` trained for 32 s, and took 112 s with its installation, at a load of about 60 on 32 cores.

## The manual

The changes since 476015ae to promotion, screening, evaluations, erasure, the members' checks, the transport and the commands were read against their pages. No page stated an outdated rule.
The README still listed five fixed issues and outdated exceptions to the margin, and the changelog stated five fixes without their known exceptions. Both lists went to the editor of those files.

An earlier review had listed five promises that are weaker than the requirements, and twelve contradictions between pages.

| Subject | Verdict |
|---|---|
| A version is never lost | **Still weaker.** Without an archive, the fault model has exceptions. All pages agree on them |
| A member never receives an older version | **Still weaker:** it never trains on one. The pages now agree that a rollback or a restore is a later promotion |
| The margin covers any 5% of the members | **Still weaker.** It is measured, for simulated attacks, and its table has no boosting stage. Jobs with that stage cover a part of the grid |
| The quorum has half of each class | **Still weaker.** The exception is a known issue, which the guarantee names |
| No data is pooled | **Still weaker.** Every job needs a central labelled table |
| Losses above the margin | Resolved in the manual: the threat model lists three, and each is a known issue. The README's list was outdated |
| The recall under attack | **Corrected in this check.** The known issue said a third, and now has the threat model's 40% |
| Hostile members cannot stop a job | Resolved for training, with a named exception. The guarantee now also names the known issues of evaluations |
| The helper refuses a sum with too little noise | Resolved. The guarantee covers training jobs, and the helper only in the network's stage |
| Report rows do not train | Resolved. The page refers to the exceptions, which remain open |
| Honest members are not lowered | Resolved for 0.5.0's changelog. **That of 0.6.0 repeated the mistake** for small consortia and absent banks |
| A slow link costs only time, and a majority commits | **Corrected in this check:** the sizing section now refers to the limits. The 10 s describe a simulation, and partial partitions remain a known issue |
| Promotion only if not worse | Resolved. The tutorial says "not clearly worse", and a chain's loss is bounded |
| An analyst's trial | Resolved. Both pages give 30 minutes |
| The archive and copied directories | Resolved in the known issues. **Corrected in this check:** a cell of the guarantees said "The same", which read as a loss despite an archive |
| A member's memory | Resolved. One figure is of loading, and the other of a whole job, and both say so |
| The filter confirms no guess | Resolved. The page says that a match is no proof, and links to the odds |

The text added since 476015ae speaks only of the project. Two journal entries had an ambiguous word for an unconfirmed fault, which is replaced.

## Not checked

- The systemd units, several machines, an upgrade during a job or under faults, and releases before 0.4.0.
- PyTorch modules, `has_member_rows`, large jobs with counting rounds, certificate renewals, and the other rows of the changelog's tables.
- The objects of the S3 archive after the erasure. Only `fedauc erase` confirmed those.
- `make test`, the extras `delta` and `torch`, and other versions of Python.
- The published figures of speed, quality and margins. The manual was compared with the code by reading, and not with the changes to ONNX export, fitting, splitting or log storage.
