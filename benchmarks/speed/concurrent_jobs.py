"""Compare the time of one job with that of several concurrent jobs, on simulated sites.

    fedauc synth DATA_DIR --members 300
    python -m benchmarks.speed.concurrent_jobs DATA_DIR [--models 3] [--rounds 20] [--repeats 3]

Each named model has its own copy of the consortium. After one unmeasured job per model, single and
concurrent runs alternate on one cluster. A run lasts from the submissions to the last job's end.
The exit status is 1 if the ratio of the medians exceeds `--limit`, or after an election.
"""

import argparse
import asyncio
import statistics
import sys
import time
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from fedauc.api import Cluster, JobSpec
from fedauc.data.partitions.loading import count_member_rows, find_holdout, list_member_files
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.simulation.cluster.local_cluster import LocalCluster
from fedauc.simulation.cluster.local_members import LocalMembers
from fedauc.simulation.processes.process_groups import supervise_groups
from fedauc.simulation.processes.sizing import compute_member_process_count, compute_worker_count
from fedauc.simulation.scenario import load_scenario
from fedauc.simulation.settings import SimulationSettings

REPLICA_COUNT = 3


def enroll_model(cluster: LocalCluster, files: dict[str, Path], directory: Path) -> None:
    """Give the model `directory.name` a data directory, and one member for each of `files`."""
    (directory / "members").mkdir(parents=True)
    applicants = []
    for name, path in files.items():
        member_name = f"{directory.name}-{name}"
        (directory / "members" / f"{member_name}{path.suffix}").symlink_to(path.absolute())
        ceilings = compute_row_ceilings(count_member_rows(path, JobSpec().label))
        applicants.append(Applicant("member", member_name, ceilings, model_name=directory.name))
    enroll_applicants(cluster.deployment_directory, applicants)


def run_job(operator_directory: Path, spec: JobSpec) -> None:
    with Cluster(operator_directory) as client:
        client.wait_for_job(client.submit_job(spec).job_id)


def time_jobs(operators: Executor, operator_directory: Path, specs: list[JobSpec]) -> float:
    start_time = time.monotonic()
    list(operators.map(partial(run_job, operator_directory), specs))
    seconds = time.monotonic() - start_time
    print(f"{len(specs)} at once: {seconds:.2f} s", flush=True)
    return seconds


async def compare_runs(arguments: argparse.Namespace, root: Path, stack: ExitStack) -> bool:
    """Return whether the goal is met."""
    files, start_group = list_member_files(arguments.data), stack.enter_context(supervise_groups())
    member_count = arguments.models * len(files)
    cluster = LocalCluster(root, REPLICA_COUNT, start_group, stack)
    await cluster.start(load_scenario(arguments.scenario), compute_worker_count(member_count), [])
    spec = JobSpec(holdout=str(find_holdout(arguments.data)), rounds=arguments.rounds)
    specs = [replace(spec, model_name=f"model{index}") for index in range(arguments.models)]
    process_count = compute_member_process_count(member_count, REPLICA_COUNT) // len(specs)
    for item in specs:
        enroll_model(cluster, files, directory := root / item.model_name)
        model_files = list_member_files(directory)
        members = LocalMembers(directory, cluster.deployment_directory, model_files, start_group)
        settings = SimulationSettings(
            directory, root, scenario_path=arguments.scenario, member_process_count=process_count
        )
        members.start(settings, item, False, None)
        await members.wait_until_connected()

    async def get_term() -> int:
        return max(status.log.term for status in (await cluster.wait_until_healthy(0)).values())

    first_term, seconds = await get_term(), {1: [], len(specs): []}
    operators = stack.enter_context(ProcessPoolExecutor(len(specs), get_context("spawn")))
    run_jobs = partial(asyncio.to_thread, time_jobs, operators, cluster.operator_directory)
    await run_jobs(specs)
    for count in [*seconds] * arguments.repeats:
        seconds[count].append(await run_jobs(specs[:count]))
    election_count = await get_term() - first_term
    ratio = statistics.median(seconds[len(specs)]) / statistics.median(seconds[1])
    print(f"ratio {ratio:.2f}, {election_count} elections")
    return ratio <= arguments.limit and not election_count


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=Path)
    parser.add_argument("--models", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scenario", type=Path, default=Path("benchmarks/three_sites.toml"))
    parser.add_argument("--limit", type=float, default=1.5)
    arguments = parser.parse_args()
    with TemporaryDirectory() as root, asyncio.Runner() as runner, ExitStack() as stack:
        is_met = runner.run(compare_runs(arguments, Path(root), stack))
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
