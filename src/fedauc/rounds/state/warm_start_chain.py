"""When the history of the promoted version requires the next job to start cold.

A *chain* is a cold start and the warm starts that descend from it. It keeps the first job's network
for its whole length, and each job's rules for several more. See journal/decisions/kept-rules.md.
"""

from collections.abc import Mapping

from fedauc.protocol.operator_messages import Job

# Bounds the age of the network, and so the time for which removed rows influence the model.
MAX_WARM_START_COUNT = 30


def find_cold_start_cause(
    promoted: Job, version: int, newest: Job | None, former_members: Mapping[str, int]
) -> str:
    """Return a text that continues "version N ...", or none if a job may start warm from `version`.

    `promoted` is the job of that version, and `newest` the last retrain that finished or failed.
    `former_members` has the base version of each inactive member's last accepted update.
    """
    for name, base_version in former_members.items():
        if base_version >= promoted.chain_start_version:
            return f"was trained by {name}, which has been revoked or has left"
    child = newest if newest and newest.parent_version == version else None
    for job in filter(None, (promoted, child)):
        if job.parent_version and job.excluded_members:
            return f"was trained by {job.excluded_members[0]}, which job {job.job_id} excluded"
    if child and _has_fallen_behind(child):
        return f"was not improved by its warm start, job {child.job_id}"
    if promoted.warm_start_count >= MAX_WARM_START_COUNT:
        return f"ends a chain of {promoted.warm_start_count} warm starts"
    return ""


def _has_fallen_behind(job: Job) -> bool:
    if job.promotion is None:
        return False
    return job.promotion.is_worse or (job.promotion.is_unchanged and job.is_new_data_expected)
