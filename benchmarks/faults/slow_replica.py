"""Run a job through `fedauc simulate`, and reduce one replica's link to a tenth during it.

    python -m benchmarks.faults.slow_replica DATA_DIR [--role leader] [--replicas 5]

It prints each version's roles, participants and time. The exit status is 1 if the slow replica is
the leader or the helper of the last version.
"""

import argparse
import sys
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import tomli_w

from fedauc.protocol.operator_messages import Progress, VersionSummary
from fedauc.simulation.cluster import local_cluster
from fedauc.simulation.network.network_process import NetworkProcess
from fedauc.simulation.runner import run_simulation
from fedauc.simulation.settings import SimulationSettings

FAULT_VERSION, SLOWDOWN, ROUND_TRIP_MS = 4, 10, 55


def run_job(arguments: argparse.Namespace, directory: Path) -> list[VersionSummary]:
    networks: list[NetworkProcess] = []
    versions: list[VersionSummary] = []

    def create_network(ports: list[int], seconds: float, megabits: float) -> NetworkProcess:
        networks.append(NetworkProcess(ports, seconds, megabits))
        return networks[0]

    def handle_progress(progress: Progress) -> None:
        versions.extend(progress.versions)
        for summary in progress.versions:
            if summary.version == FAULT_VERSION:
                replica_id = getattr(summary, arguments.role)
                networks[0].set_link_rate(replica_id, arguments.megabits / SLOWDOWN)

    scenario = dict.fromkeys(["round_trip_ms", "replica_round_trip_ms"], ROUND_TRIP_MS)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(
        tomli_w.dumps(scenario | {"replica_megabits_per_second": arguments.megabits})
    )
    settings = SimulationSettings(
        arguments.data_directory,
        directory / "run",
        arguments.replicas,
        arguments.rounds,
        scenario_path=scenario_path,
        worker_count=2,
        member_process_count=arguments.member_processes,
    )
    with patch.object(local_cluster, "NetworkProcess", create_network):
        if problems := run_simulation(settings, handle_progress).list_problems():
            sys.exit("\n".join(problems))
    return versions


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--role", choices=["helper", "leader"], default="helper")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--megabits", type=int, default=100, help="of each link before the fault")
    parser.add_argument("--rounds", type=int, default=14)
    parser.add_argument("--member-processes", type=int)
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        versions = run_job(arguments, Path(directory))
    print("| Version | Leader | Helper | Screener | Members | Round, s |\n" + "|---" * 6 + "|")
    for parent, item in pairwise(versions):
        cells = item.version, item.leader, item.helper, item.screener, item.participant_count
        print("|", *(f"{cell} |" for cell in cells), f"{item.created_at - parent.created_at:.2f} |")
    slow_id = getattr(versions[FAULT_VERSION - 1], arguments.role)
    sys.exit(slow_id in (versions[-1].leader, versions[-1].helper))


if __name__ == "__main__":
    main()
