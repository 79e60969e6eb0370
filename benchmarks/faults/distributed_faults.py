"""Injects faults into one machine's replica or worker host of a `distributed_job.py` deployment.

Run it on each such machine. It needs no coordination: the wall clock selects each fault, and
every machine draws the same targets. Partitions and power loss are injected from outside, and may
be recorded in any `.jsonl` file as `FaultInjected` and `MajorityLost` events.
"""

import math
import os
import random
import signal
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.faults.distributed_job import OutputDirectory, start_replica
from benchmarks.faults.sector_damage import damage_log
from fedauc.client.operator.cluster import Cluster
from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import ReplicaStatus
from fedauc.simulation.checker import events
from fedauc.simulation.cluster.local_cluster import find_leader, list_serving_hosts
from fedauc.simulation.cluster.replica_disk import ReplicaDisk
from fedauc.simulation.recording import open_recorder

FAULT_CYCLE = [
    "kill:follower",
    "pause:helper",
    "kill:leader-worker",
    "pause:helper-host",
    "wipe:leader",
    "kill:leader-host",
    "pause:majority",
    "kill:screener",
    "pause:leader-worker",
    "rollback:leader",
    "kill:helper-hosts",
    "pause:screener",
    "kill:majority",
    "kill:helper-worker",
    "wipe:helper",
    "pause:leader",
    "rollback:helper-host",
    "damage:majority",
    "pause:leader-host",
    "pause:follower",
    "rollback:helper",
    "kill:helper-host",
    "kill:helper",
    "pause:helper-worker",
    "rollback:screener",
    "pause:leader-hosts",
    "kill:leader",
    "rollback:leader-hosts",
    "damage:all",
]
DISK_ACTIONS = ("wipe", "rollback", "damage")
SELECTION_SECONDS = 1.0  # Targets are selected this long before their fault.


def get_role_ids(cluster: Cluster) -> dict[str, int]:
    """Return the helper and the screener of the newest version, or nothing without a leader."""
    try:
        job = cluster.get_job_status().job
        job_id = job.job_id - (job.last_version == job.start_version)
        summary = cluster.get_version_summary(job_id, job.last_version)
    except FedaucError:
        return {}
    assert summary.helper is not None and summary.screener is not None
    return {"helper": summary.helper, "screener": summary.screener}


def select_targets(
    action: str,
    target: str,
    statuses: list[ReplicaStatus | str],
    role_ids: dict[str, int],
    generator: random.Random,
) -> list[int]:
    """Return no target without a leader, or if a disk fault could exceed the fault budget."""
    ready = {
        status.replica_id: status
        for status in statuses
        if isinstance(status, ReplicaStatus) and status.log.role != "recovering"
    }
    leader = find_leader(ready)
    if leader is None or (action in DISK_ACTIONS and len(ready) < len(statuses)):
        return []
    order = generator.sample(range(len(statuses)), len(statuses))
    replica_ids = [index for index in order if index in ready]
    return {
        "leader": [leader.replica_id],
        "helper": [index for index in replica_ids if index == role_ids.get("helper")],
        "screener": [index for index in replica_ids if index == role_ids.get("screener")],
        "follower": [index for index in replica_ids if index != leader.replica_id][:1],
        "majority": replica_ids[: len(statuses) // 2 + 1],
        "all": [index for index in order if isinstance(statuses[index], ReplicaStatus)],
    }[target.partition("-")[0]]


def select_names(target: str, replicas: list[ReplicaStatus], generator: random.Random) -> list[str]:
    """Return the names of the target `replicas`, or of one or all of their worker hosts."""
    if "-host" not in target:
        return [str(replica.replica_id) for replica in replicas]
    names = [host.name for host in list_serving_hosts(*replicas)]
    return names if target.endswith("-hosts") else generator.sample(names, min(1, len(names)))


def inject_faults(
    deployment: Path,
    name: Annotated[str, typer.Argument(help="A replica's ID, or a worker host's name.")],
    output_directory: OutputDirectory,
    kinds: Annotated[list[str] | None, typer.Option("--kind", help="As ACTION:TARGET.")] = None,
    fault_count: int = len(FAULT_CYCLE),
    period_seconds: float = 10.0,
    duration_seconds: float = 3.0,
) -> None:
    """Apply each period's fault to this machine's replica or worker host, if it is a target."""
    replica_id = int(name.partition(".")[0])
    directory = deployment / ("replicas" if name.isdigit() else "workers") / name
    disk = ReplicaDisk(directory, deployment / "backups" / name)
    disk.back_up()
    cycle = kinds or FAULT_CYCLE
    first_period = math.ceil((time.time() + SELECTION_SECONDS) / period_seconds)
    with (
        Cluster(deployment / "operator") as cluster,
        Cluster(deployment / "operator", SELECTION_SECONDS) as role_cluster,
        open_recorder(output_directory / f"faults-{name}-{first_period}.jsonl") as recorder,
    ):
        for period in range(first_period, first_period + fault_count):
            action, target = cycle[period % len(cycle)].split(":")
            start_time, generator = period * period_seconds, random.Random(period)
            time.sleep(max(0, start_time - SELECTION_SECONDS - time.time()))
            statuses = cluster.get_replica_statuses()
            has_role = target.startswith(("helper", "screener"))
            role_ids = get_role_ids(role_cluster) if has_role else {}
            target_ids = select_targets(action, target, statuses, role_ids, generator)
            live = {item.replica_id: item for item in statuses if isinstance(item, ReplicaStatus)}
            names = select_names(target, [live[index] for index in target_ids], generator)
            print(f"{start_time:.0f} {action}:{target} {names or 'skipped'}", flush=True)
            if name not in names:
                continue
            time.sleep(max(0, start_time - time.time()))
            recorder.emit(events.FaultInjected(time.time(), f"{action} {target}", [replica_id]))
            signal_number = signal.SIGSTOP if action == "pause" else signal.SIGKILL
            if target.endswith("-worker"):
                os.kill(random.choice(live[replica_id].worker_pids), signal_number)
                continue  # The replica replaces a dead or silent worker.
            process_group = int((output_directory / "replica.pid").read_text())
            os.killpg(process_group, signal_number)
            outage_time = time.time()
            time.sleep(duration_seconds)
            if action == "wipe":
                disk.wipe()
            elif action == "rollback":
                disk.roll_back()
            elif action == "damage":
                shared_index = min(status.log.commit_index for status in live.values())
                damage_log(directory / "log", replica_id, len(statuses), shared_index, generator)
            if name.isdigit():
                recorder.emit(events.MajorityLost(outage_time, time.time(), [replica_id]))
            if action == "pause":
                os.killpg(process_group, signal.SIGCONT)
            else:
                start_replica(directory, output_directory)


if __name__ == "__main__":
    typer.run(inject_faults)
