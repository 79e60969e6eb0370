"""Runs one job through every kind of fault in a seeded order, and checks its history.

    python -m benchmarks.faults.fault_campaign DATA_DIR --output RUN_DIR --replicas 5 --seed 1

Each cycle injects each kind once. Faults overlap, 5% of the members are hostile, and
every version is recomputed from the logged payloads, which take about 15 GB per cycle at 1,000
members. The exit status is 1 after a violation, a failed job or a fault that did not happen.
"""

import json
import random
from collections import Counter
from pathlib import Path
from typing import Annotated, Any

import tomli_w
import typer

from fedauc.simulation.runner import run_simulation
from fedauc.simulation.scenario import ACTIONS_BY_TARGET
from fedauc.simulation.settings import SimulationSettings

VERSIONS_PER_FAULT = 4
DURATION_SECONDS = (0.2, 4.0)
# 40% of the members is more than a round can do without.
MEMBER_FRACTIONS = {"kill": (0.05, 0.4), "partition": (0.4,), "retry": (0.2,), "equivocate": (0.2,)}


def create_scenario(cycle_count: int, seed: int, has_worker_hosts: bool = True) -> dict[str, Any]:
    generator = random.Random(seed)
    kinds: list[dict[str, Any]] = [
        {"action": action, "target": target}
        for target, actions in ACTIONS_BY_TARGET.items()
        for action in actions
        if target != "members" and (has_worker_hosts or target != "worker-host")
    ] + [
        {"action": action, "target": "members", "fraction": fraction}
        for action, fractions in MEMBER_FRACTIONS.items()
        for fraction in fractions
    ]
    order = [kind for _ in range(cycle_count) for kind in generator.sample(kinds, len(kinds))]
    return {
        "hostile": [{"fraction": 0.05, "attacks": ["ipm", "score_shift"]}],
        "slow": [{"fraction": 0.05, "delay_seconds": [0.3, 1.0]}],
        "fault": [
            kind
            | {
                "at_version": VERSIONS_PER_FAULT * position,
                "duration_seconds": round(generator.uniform(*DURATION_SECONDS), 2),
            }
            for position, kind in enumerate(order, start=1)
        ],
    }


def run_campaign(
    data_directory: Path,
    output_directory: Annotated[Path, typer.Option("--output")],
    replica_count: Annotated[int, typer.Option("--replicas")] = 3,
    worker_host_count: Annotated[int, typer.Option("--worker-hosts", help="Per replica.")] = 2,
    cycle_count: Annotated[int, typer.Option("--cycles", min=1)] = 2,
    seed: int = 0,
) -> None:
    scenario = create_scenario(cycle_count, seed, worker_host_count > 0)
    job = {
        "rounds": VERSIONS_PER_FAULT * (len(scenario["fault"]) + 3),
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    job_path, scenario_path = output_directory / "job.toml", output_directory / "scenario.toml"
    job_path.write_text(tomli_w.dumps(job))
    scenario_path.write_text(tomli_w.dumps(scenario))
    report = run_simulation(
        SimulationSettings(
            data_directory,
            output_directory,
            replica_count,
            seed=seed,
            worker_host_count=worker_host_count,
            job_path=job_path,
            scenario_path=scenario_path,
        )
    )
    last_version = report.versions[-1] if report.versions else None
    summary = {
        "faults_by_kind": Counter(f"{fault.action} {fault.target}" for fault in report.faults),
        "member_count": report.member_count,
        "replica_count": replica_count,
        "worker_host_count": worker_host_count,
        "seed": seed,
        "fault_count": len(report.faults),
        "election_count": report.election_count,
        "version_count": len(report.versions),
        "seconds": last_version and round(last_version.seconds, 1),
        "holdout_auc": last_version and round(last_version.holdout_auc, 4),
        "is_audited": report.is_audited,
        "problems": report.list_problems(),
    }
    print(json.dumps(summary))
    raise typer.Exit(bool(summary["problems"]))


if __name__ == "__main__":
    typer.run(run_campaign)
