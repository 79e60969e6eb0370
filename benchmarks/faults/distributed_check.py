"""Checks the history of a `distributed_job.py` run, while its replicas still serve.

First copy every machine's --output directory into one. The machines' clocks must agree within
--clock-error-seconds. The exit status is 1 after a violation or a failed job.
"""

import asyncio
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import typer
from scipy.stats import mannwhitneyu

from benchmarks.faults.distributed_job import DataDirectory, OutputDirectory
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.client.operator.cluster import Cluster
from fedauc.client.prediction import predict_table
from fedauc.data.partitions.loading import find_holdout
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import VersionSummary
from fedauc.simulation.checker import events
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.training.holdout.parts import LabelledRows, compute_report_mask

GAP_WINDOW_SECONDS = 3.0  # A commit gap is attributed to a fault if it overlaps this window.
AUC_TOLERANCE = 1e-5  # The workers score in float32, and `predict_table` in float64.


class RunEvents:
    """Keeps what the summary needs from the events that pass to the history checker."""

    def __init__(self) -> None:
        self.version_times: dict[int, float] = defaultdict(lambda: math.inf)
        self.final_versions: set[int] = set()
        self.faults: list[events.FaultInjected] = []
        self.receipt_counts: Counter[str] = Counter()

    def read_events(self, directory: Path, replica_count: int) -> Iterator[events.Event]:
        outages, times = [], self.version_times
        for path in sorted(directory.glob("*.jsonl")):
            for event in events.read_events(path):
                if isinstance(event, events.ModelReceived):
                    times[event.version] = min(event.time, times[event.version])
                    if event.broadcast_crc32 is None:
                        self.final_versions.add(event.version)
                elif isinstance(event, events.ReceiptReceived):
                    self.receipt_counts[event.status] += 1
                elif isinstance(event, events.FaultInjected):
                    self.faults.append(event)
                elif isinstance(event, events.MajorityLost):
                    outages.append(event)
                yield event
        yield from find_cluster_outages(outages, replica_count)

    def measure_gaps(self) -> Iterator[tuple[str, float, int]]:
        """Yield each fault's action, its longest commit gap, and the version that ended the gap."""
        versions = sorted(self.version_times, key=self.version_times.__getitem__)
        times = np.array([self.version_times[version] for version in versions])
        previous = events.FaultInjected(0.0, "", [])
        for fault in sorted(self.faults, key=lambda fault: fault.time):
            if fault.action != previous.action or fault.time > previous.time + GAP_WINDOW_SECONDS:
                is_near = (times[1:] > fault.time) & (times[:-1] < fault.time + GAP_WINDOW_SECONDS)
                if is_near.any():
                    index = np.where(is_near, np.diff(times), 0).argmax()
                    suffix = " between jobs" if versions[index] in self.final_versions else ""
                    seconds = round(times[index + 1] - times[index], 2)
                    yield fault.action + suffix, seconds, versions[index + 1]
            previous = fault


def read_entries(operator_directory: Path) -> Iterator[bytes]:
    with asyncio.Runner() as runner, closing(AsyncCluster(operator_directory)) as client:
        entries = client.iterate_records()
        while (entry := runner.get_loop().run_until_complete(anext(entries, None))) is not None:
            yield entry


def check_run(
    deployment: Path,
    data_directory: DataDirectory,
    output_directory: OutputDirectory,
    recompute_payloads: bool = False,
    clock_error_seconds: float = 0.1,
) -> None:
    """Print the violations, and the longest commit gap that members saw after each fault.

    The held-out AUC is recomputed for the newest version, and for the one that ended each gap.
    """
    run, replica_count = RunEvents(), len(list((deployment / "replicas").iterdir()))
    violations = check_history(
        run.read_events(output_directory, replica_count),
        read_entries(deployment / "operator"),
        PayloadFiles(output_directory).read_payload if recompute_payloads else None,
        clock_error_seconds,
    )
    gaps, rescored_versions = defaultdict(list), {max(run.version_times)}
    for action, seconds, version in run.measure_gaps():
        gaps[action].append(seconds)
        rescored_versions.add(version)
    with Cluster(deployment / "operator") as cluster:
        violations += check_recorded_aucs(cluster, find_holdout(data_directory), rescored_versions)
        jobs = cluster.list_jobs()
        versions = [item for job in jobs for item in cluster.list_versions(job.job_id)]
    violations += [
        f"job {job.job_id} failed: {job.reason}" for job in jobs if job.state == "failed"
    ]
    summary = {
        "commit_gap_seconds_by_fault": gaps,
        "fault_count": sum(map(len, gaps.values())),
        "jobs": [(job.state, job.last_version, job.holdout_auc) for job in jobs],
        **summarize_versions(versions),
        "receipt_counts": run.receipt_counts,
        "rescored_version_count": len(rescored_versions),
        "violations": violations,
    }
    print(json.dumps(summary))
    raise typer.Exit(bool(violations))


def summarize_versions(versions: list[VersionSummary]) -> dict[str, float]:
    return {
        "version_count": len(versions),
        "median_gap_seconds": np.median(np.diff([item.created_at for item in versions])).round(2),
        "update_count": sum(item.participant_count for item in versions),
        "min_participant_count": min(item.participant_count for item in versions),
        "two_replica_version_count": sum(item.helper == item.screener for item in versions),
    }


def check_recorded_aucs(cluster: Cluster, holdout_path: Path, versions: set[int]) -> Iterator[str]:
    """Yield a violation for each version whose stored weights do not give its recorded AUC.

    The jobs must use the default label and report rows.
    """
    table = read_job_holdout(JobSpec(holdout=str(holdout_path)), None)
    rows = LabelledRows(table.features, table.labels, table.row_hashes)
    holdout = pq.read_table(holdout_path).filter(compute_report_mask(rows, None, False))
    for version in sorted(versions):
        model = cluster.get_model(version)
        scores = predict_table(model, holdout)
        is_positive = holdout[model.label].to_numpy().astype(bool)
        positive, negative = scores[is_positive].astype(float), scores[~is_positive].astype(float)
        auc = mannwhitneyu(positive, negative).statistic / (len(positive) * len(negative))
        if not abs(auc - model.metrics.auc) <= AUC_TOLERANCE:
            yield f"metrics: version {version} records AUC {model.metrics.auc}, but scores {auc}"


def find_cluster_outages(
    outages: list[events.MajorityLost], replica_count: int
) -> Iterator[events.MajorityLost]:
    """Yield the intervals in which a majority of the replicas was down, each for its own reason."""
    times = sorted({instant for outage in outages for instant in (outage.time, outage.end_time)})
    for start_time, end_time in itertools.pairwise(times):
        covering = (item for item in outages if item.time <= start_time < item.end_time)
        if 2 * len({index for item in covering for index in item.replicas}) > replica_count:
            yield events.MajorityLost(start_time, end_time, list(range(replica_count)))


if __name__ == "__main__":
    typer.run(check_run)
