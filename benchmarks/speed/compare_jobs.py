"""Runs jobs alternately on deployments that are already running, and prints each job's figures.

    python -m benchmarks.speed.compare_jobs DATA_DIR DEPLOYMENT[:JOB_FILE]... [--repeats 3]

Round times come from the leader's clock and leave out the first rounds, in which members read their
files. Run it on a follower's machine: `received_kib_per_round` is then the traffic that one
follower receives, with protocol overhead. `distributed_job.py` starts the deployments.
"""

import json
from pathlib import Path

import msgspec
import numpy as np
import psutil
import typer

from fedauc.client.operator.cluster import Cluster
from fedauc.data.partitions.loading import find_holdout
from fedauc.protocol.job import JobSpec, load_job_spec
from fedauc.protocol.operator_messages import Progress

WARMUP_ROUND_COUNT = 10


def measure_job(deployment: Path, spec: JobSpec, interface: str) -> dict[str, object]:
    received_bytes: dict[int, int] = {}  # By version.

    def record_traffic(progress: Progress) -> None:
        counters = psutil.net_io_counters(pernic=True)[interface]
        received_bytes.setdefault(progress.status.job.last_version, counters.bytes_recv)

    with Cluster(deployment / "operator") as cluster:
        job = cluster.wait_for_job(cluster.submit_job(spec).job_id, record_traffic)
        versions = cluster.list_versions(job.job_id)[WARMUP_ROUND_COUNT:]
    first_version = min(version for version in received_bytes if version >= versions[0].version)
    byte_count = received_bytes[job.last_version] - received_bytes[first_version]
    gaps = np.diff([item.created_at for item in versions])
    return {
        "round_ms_median_mean_p99": [
            round(1000 * value) for value in (np.median(gaps), gaps.mean(), np.percentile(gaps, 99))
        ],
        "received_kib_per_round": byte_count // (job.last_version - first_version) >> 10,
        "mean_participant_count": round(np.mean([item.participant_count for item in versions])),
        "holdout_auc": round(versions[-1].metrics.auc, 4),
        "leaders": sorted({item.leader for item in versions}),
        "median_phase_ms": {
            name: round(1000 * np.median([item.phase_seconds[name] for item in versions]))
            for name in versions[-1].phase_seconds
        },
    }


def compare_jobs(
    data_directory: Path,
    variants: list[str],
    repeats: int = 3,
    rounds: int = 80,
    interface: str = "eth0",
) -> None:
    holdout = str(find_holdout(data_directory))
    for variant in variants * repeats:
        deployment, _, job_path = variant.partition(":")
        spec = load_job_spec(Path(job_path)) if job_path else JobSpec()
        spec = msgspec.structs.replace(spec, holdout=holdout, rounds=rounds)
        figures = measure_job(Path(deployment), spec, interface)
        print(json.dumps({"variant": variant, **figures}), flush=True)


if __name__ == "__main__":
    typer.run(compare_jobs)
