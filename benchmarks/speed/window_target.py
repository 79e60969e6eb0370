"""Measure the time from submission until the test table's AUC and recall stay at their target.

    python -m benchmarks.speed.window_target DATA_DIR --lightgbm AUC RECALL [--seeds 1 2 3]
        [--scenario benchmarks/three_sites.toml]

DATA_DIR is a window preset of `fedauc synth`. `benchmarks.quality.window.compare` gives pooled
LightGBM's figures. The target is those less 0.002 and 0.01, or with hostile members less 0.005 and
0.03. Versions are scored after the job has ended. The exit status is 1 if a run misses the target.
Each run also prints the profile of its stages, which `stage_profile` describes.
"""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.speed.stage_profile import print_stages, sample_cpu_usage
from benchmarks.speed.time_to_target import measure_replica_disk_bytes, open_run, print_runs
from benchmarks.target import HONEST_MARGIN, HOSTILE_MARGIN
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.api import Cluster, Predictor, TrainedModel
from fedauc.data.synthetic.writing import TEST_TABLE_NAME
from fedauc.deployment.config import load_operator_config, load_replica_config, save_config
from fedauc.simulation.processes.process_groups import supervise_groups
from fedauc.simulation.report import read_report
from fedauc.simulation.run_directory import CLUSTER_DIRECTORY, REPORT_FILE

HONEST_MARGINS, HOSTILE_MARGINS = (HONEST_MARGIN, 0.01), (HOSTILE_MARGIN, 0.03)


@contextmanager
def restart_cluster(run_directory: Path) -> Iterator[Cluster]:
    """Start a finished run's replicas, without the proxies that simulated their links."""
    deployment = run_directory / CLUSTER_DIRECTORY / "deployment"
    with supervise_groups() as start_group:
        for directory in (deployment / "replicas").iterdir():
            config = load_replica_config(directory)
            config.replicas = load_operator_config(deployment / "operator").replicas
            save_config(config)
            log_path = run_directory / f"restart-{directory.name}.log"
            start_group(["fedauc", "coordinator", directory], log_path)
        with Cluster(deployment / "operator") as cluster:
            yield cluster


def measure_model(model: TrainedModel, test_path: Path) -> Metrics:
    scores = Predictor(model).score_table(test_path)["score"].to_numpy()
    is_fraud = pq.read_table(test_path, columns=["label"])["label"].to_numpy() == 1
    return compute_metrics(scores[is_fraud], scores[~is_fraud])


def measure_run(
    run_directory: Path, test_path: Path, lightgbm: list[float], stride: int
) -> dict[str, float | None]:
    report, results = read_report(run_directory / REPORT_FILE), []
    target_version = auc_target_version = None
    target = np.subtract(lightgbm, HOSTILE_MARGINS if report.hostile_members else HONEST_MARGINS)
    with restart_cluster(run_directory) as cluster:
        for version in report.versions[::-stride]:
            results.append(metrics := measure_model(cluster.get_model(version.version), test_path))
            if metrics.auc < target[0]:
                break
            auc_target_version = version
            if all(result.recall_at_0_1_percent >= target[1] for result in results):
                target_version = version
    seconds = [version.seconds for version in report.versions]
    return {
        "seed": report.seed,
        "time_to_target_seconds": target_version and target_version.seconds,
        "rounds_to_target": target_version and target_version.version,
        "time_to_auc_target_seconds": auc_target_version and auc_target_version.seconds,
        "test_auc": results[0].auc,
        "test_recall_at_0_1_percent": results[0].recall_at_0_1_percent,
        "round_count": len(seconds),
        "first_commit_seconds": seconds[0],
        "job_seconds": seconds[-1],
        "upload_kb_per_member_round": report.upload_bytes_per_member_round / 1e3,
        "download_kb_per_member_round": report.download_bytes_per_member_round / 1e3,
        "peak_memory_gigabytes": report.peak_memory_bytes / 1e9,
        "replica_disk_mebibytes": measure_replica_disk_bytes(run_directory) / 2**20,
        "election_count": report.election_count,
        "excluded_member_count": len(report.excluded_members),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Other options, such as --scenario, go to `fedauc simulate`.",
        allow_abbrev=False,
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--lightgbm", type=float, nargs=2, required=True, metavar=("AUC", "RECALL"))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one run each")
    parser.add_argument("--stride", type=int, default=1, help="score only every n-th version")
    arguments, simulate_options = parser.parse_known_args()
    test_path, runs = arguments.data_directory / TEST_TABLE_NAME, []
    for seed in arguments.seeds:
        options = ["--seed", seed, "--no-audit", *simulate_options]
        with (
            sample_cpu_usage() as samples,
            open_run(arguments.data_directory, options) as run_directory,
        ):
            print_stages(run_directory, samples)
            runs.append(measure_run(run_directory, test_path, arguments.lightgbm, arguments.stride))
    print_runs(runs)
    sys.exit(any(run["time_to_target_seconds"] is None for run in runs))


if __name__ == "__main__":
    main()
