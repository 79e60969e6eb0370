"""Record members and operators while real processes fail. Exit 1 if the record breaks a promise.

    python -m benchmarks.faults.independent.campaign RUN_DIR --seed 1 --seconds 600
    python -m benchmarks.faults.independent.campaign RUN_DIR --members 1000 --attacks

With `--small-disk`, an empty file system of about 1 GB holds replica 0, and a fault fills it.
"""

import argparse
import os
import re
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks.faults.independent.checker import check_campaign
from benchmarks.faults.independent.deployment import Deployment
from benchmarks.faults.independent.events import EventWriter
from benchmarks.faults.independent.faults import FaultInjector
from benchmarks.faults.independent.operators import Operator
from benchmarks.faults.independent.settings import Settings
from fedauc.api import save_model

FILE_CONVERGENCE_SECONDS = 12  # A member repairs its file every 10 s.
CHUNK_MARKER = b"\xa4type\xabChunkStored"
CHUNK_ROWS = re.compile(CHUNK_MARKER + rb".{1000}(.{64})", re.DOTALL)
EXPORT_STRIDE = 9


def run_campaign(settings: Settings, options: argparse.Namespace, stack: ExitStack) -> None:
    writer = EventWriter(settings.directory, "operator")

    def run_step(step: Callable[[], None]) -> None:
        try:
            step()
        except Exception:
            writer.write_event("failure", detail=traceback.format_exc())

    deployment = Deployment(settings, writer, options.small_disk, stack)
    deployment.wait_until_recovered()
    operators = [
        stack.enter_context(closing(Operator(settings, model, writer)))
        for model in settings.list_models()
    ]
    threads = [
        threading.Thread(target=run_step, args=[step], daemon=True)
        for item in operators
        for step in (item.run_days, item.run_requests, item.run_file_reads)
    ]
    for thread in threads:
        thread.start()

    def inject_faults() -> None:
        injector, end_time = FaultInjector(deployment), time.monotonic() + options.seconds
        names = options.faults or list(injector.faults)
        injector.inject_faults(names, end_time, options.gap_seconds)

    def finish_jobs() -> None:
        deadline = time.monotonic() + options.finish_seconds
        while any(thread.is_alive() for thread in threads):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the jobs did not end in {options.finish_seconds} s")
            deployment.start_exited_processes()
            time.sleep(0.5)
        deployment.wait_until_recovered()
        time.sleep(FILE_CONVERGENCE_SECONDS)
        for operator, model in zip(operators, settings.list_models(), strict=True):
            operator.read_state()
            operator.read_files(model.list_members(), is_final=True)
            operator.stage_table()
        erase_tables(deployment)

    run_step(inject_faults)
    for operator in operators:
        operator.is_stopping.set()
    run_step(finish_jobs)
    run_step(lambda: export_versions(deployment))
    deployment.kill_replicas(deployment.replica_ids)
    for replica_id in deployment.replica_ids:
        directory = deployment.get_replica_directory(replica_id)
        if (result := deployment.run_command("verify", directory)).returncode:
            writer.write_event("failure", detail=f"verify: {result.stdout}{result.stderr}")
        shutil.move(directory, settings.directory / f"final-{replica_id}")
        shutil.rmtree(settings.directory / f"backup-{replica_id}", ignore_errors=True)


def read_stored_files(deployment: Deployment) -> Iterator[tuple[Path, bytes]]:
    directories = map(deployment.get_replica_directory, deployment.replica_ids)
    for directory in [*directories, deployment.archive_directory]:
        for path in filter(Path.is_file, directory.rglob("*")):
            with suppress(FileNotFoundError):
                yield path, path.read_bytes()


def erase_tables(deployment: Deployment) -> None:
    """Record which files still hold a chunk's head or rows once `fedauc erase` has succeeded."""
    samples = {CHUNK_MARKER} | {
        match[1] for _, data in read_stored_files(deployment) for match in CHUNK_ROWS.finditer(data)
    }
    samples = {sample for sample in samples if len(set(sample)) > 32 or sample == CHUNK_MARKER}
    operator_option = f"--operator={deployment.operator_directory}"
    tomorrow = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86_400))
    deployment.require_command("erase", "--before", tomorrow, operator_option)
    paths = [
        str(path)
        for path, data in read_stored_files(deployment)
        if any(sample in data for sample in samples)
    ]
    deployment.writer.write_event("erased", paths=paths, sample_count=len(samples) - 1)


def export_versions(deployment: Deployment) -> None:
    (directory := deployment.settings.directory / "exports").mkdir()
    for job in deployment.cluster.list_jobs():
        versions = set(range(job.last_version, job.start_version, -EXPORT_STRIDE))
        for version in versions | ({job.evaluated_version} - {None}):
            model = deployment.cluster.get_model(version, job.model_name)
            save_model(model, directory / f"{job.model_name}-{version}.safetensors")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=300, help="the duration of the faults")
    parser.add_argument("--gap-seconds", type=float, default=3, help="the mean between faults")
    parser.add_argument("--finish-seconds", type=float, default=600)
    parser.add_argument("--faults", nargs="+", help="default: all")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--members", type=int, default=20)
    parser.add_argument("--member-processes", type=int, default=3)
    parser.add_argument("--network-rounds", type=int, default=10)
    parser.add_argument("--boosting-rounds", type=int, default=30)
    parser.add_argument("--attacks", action="store_true", help="5%% of the members lie")
    parser.add_argument("--small-disk", type=Path)
    options = parser.parse_args()
    if options.small_disk and (
        not options.small_disk.is_mount() or any(options.small_disk.iterdir())
    ):
        parser.error(f"{options.small_disk} must be an empty mount point")
    options.directory.mkdir()
    settings = Settings(
        str(options.directory.absolute()),
        *(options.seed, options.replicas, options.workers, options.members),
        *(options.member_processes, options.network_rounds, options.boosting_rounds),
        options.attacks,
    )
    settings.save()
    threadpool_limits(1)
    module_paths = [os.environ.get("PYTHONPATH"), str(Path(__file__).parents[3])]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, module_paths))
    with ExitStack() as stack:
        run_campaign(settings, options, stack)
    return check_campaign(settings.directory)


if __name__ == "__main__":
    raise SystemExit(main())
