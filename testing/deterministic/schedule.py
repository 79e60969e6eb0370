"""One schedule: faults, a liveness check, healing and the final checks. A seed reproduces it."""

from collections import Counter
from typing import Literal, NamedTuple

from testing.deterministic.cluster import Cluster
from testing.deterministic.erasure import ErasureWorkload
from testing.deterministic.evaluations import EvaluationWorkload
from testing.deterministic.faults import FaultInjector
from testing.deterministic.generation_faults import GenerationFaults
from testing.deterministic.generation_jobs import (
    GenerationJobSchedule,
    GenerationModelsWorkload,
    OvertakingJobSchedule,
)
from testing.deterministic.generation_schedule import ARCHIVE_URL_LISTS, GenerationSchedule
from testing.deterministic.liveness import check_liveness
from testing.deterministic.log_workload import LogWorkload
from testing.deterministic.named_models import NamedModelsWorkload
from testing.deterministic.operator import Operator
from testing.deterministic.scheduler import Scheduler
from testing.deterministic.system_workload import SystemWorkload

# "system" uses the real training engine for one seed in `REAL_ENGINE_PERIOD`; "training" always.
# "boosting" is "training" with reference rows, and a boosting stage in every job.
# "files" is "log" with `FileFaults`, and "generations" is `GenerationSchedule`.
# "generation-files" is "files" in generation 1, so that the faults also hit its record.
# "erasure" is "generation-files" with erasable entries, and an archive for half of the seeds.
# "models" is "system" with several named models and their queues.
# "evaluations" is "system" with evaluations between the training jobs.
# "generation-jobs" is "system" with the commands and faults of "generations".
# "generation-models" is the same for "models".
# "overtaking" is "generation-jobs" with a slow archive, and role messages that change their order.
WorkloadName = Literal[
    "log",
    "files",
    "generation-files",
    "erasure",
    "generations",
    "generation-jobs",
    "generation-models",
    "overtaking",
    "system",
    "training",
    "boosting",
    "models",
    "evaluations",
]

REAL_ENGINE_PERIOD = 11  # Odd, so that the real engine meets both replica counts.
FAULT_SECONDS = 8.0


class ScheduleResult(NamedTuple):
    counts: Counter[str]
    entries: list[bytes]


def run_schedule(seed: int, workload_name: WorkloadName) -> ScheduleResult:
    """Even seeds run three replicas and odd seeds five. Any exception is a violation."""
    scheduler = Scheduler(seed)
    cluster = Cluster(scheduler, replica_count=5 if seed % 2 else 3)
    if workload_name == "generations":
        archive_urls = scheduler.random.choice(ARCHIVE_URL_LISTS)
        GenerationSchedule(cluster, GenerationFaults(cluster), archive_urls).run_steps()
    elif workload_name == "generation-jobs":
        GenerationJobSchedule(cluster).run_steps()
    elif workload_name == "generation-models":
        GenerationJobSchedule(cluster, GenerationModelsWorkload).run_steps()
    elif workload_name == "overtaking":
        OvertakingJobSchedule(cluster).run_steps()
    else:
        uses_real_engine = (
            workload_name in ("training", "boosting") or seed % REAL_ENGINE_PERIOD == 0
        )
        _run_fault_schedule(cluster, workload_name, uses_real_engine)
    counts, checker = cluster.counts, cluster.checker
    counts["election"] = checker.count_elections()
    counts["committed entry"] = len(checker.committed)
    counts["event"] = scheduler.event_count
    return ScheduleResult(counts, [entry.data for entry in checker.committed])


def _run_fault_schedule(
    cluster: Cluster, workload_name: WorkloadName, uses_real_engine: bool
) -> None:
    scheduler = cluster.scheduler
    workload = (
        LogWorkload(cluster)
        if workload_name in ("log", "files", "generation-files")
        else ErasureWorkload(cluster)
        if workload_name == "erasure"
        else NamedModelsWorkload(cluster, uses_real_engine)
        if workload_name == "models"
        else EvaluationWorkload(cluster, uses_real_engine)
        if workload_name == "evaluations"
        else SystemWorkload(cluster, uses_real_engine, workload_name == "boosting")
    )
    operator = Operator(cluster)
    is_erasure = workload_name == "erasure"
    if workload_name == "generation-files" or is_erasure:
        cluster.start_all_replicas()
        url = "archive" if is_erasure and scheduler.draw_boolean(0.5) else ""
        command = operator.change_generation(list(range(cluster.replica_count)), url)
        scheduler.run_until(lambda: next(command, None) is None, "a command", step_seconds=0.02)
    injector = FaultInjector(
        cluster, workload.faults, workload_name.endswith("files") or is_erasure
    )
    cluster.start_all_replicas()
    scheduler.run_for(FAULT_SECONDS)

    injector.stop()
    workload.stop_faults()
    check_liveness(cluster, injector.damage, workload.is_progress)
    cluster.start_all_replicas()
    injector.damage.scrub_all_disks()
    workload.finish_work()
    checker = cluster.checker
    scheduler.run_until(
        lambda: not injector.damage.list_damaged_replicas() and cluster.has_converged(operator.pin),
        "recovery",
    )
    checker.check_final_disks(operator.pin)
    workload.check_results()
