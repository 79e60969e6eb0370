"""Compares each of a member's files with its typical file, by column and by alert rate.

It uses the larger class of the partition cache's samples, with the statistics and checks
of column_statistics.py. Nothing here leaves the bank. See journal/decisions/member-drift.md.
"""

import asyncio
import logging
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import compress
from pathlib import Path

import msgspec
import numpy as np

from fedauc.algorithms.thresholds import MAX_ALERT_RATE_FACTOR
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.features import column_statistics as statistics
from fedauc.data.features.column_statistics import DISTINCT, Profile
from fedauc.data.partitions.samples import Partition, create_request, sum_row_counts
from fedauc.data.partitions.summary import PartitionSummary, summarize_partitions
from fedauc.data.storage.sources import create_empty_source_error, scan_source
from fedauc.deployment.config import load_member_config
from fedauc.errors import FedaucError
from fedauc.member.cache_directory import CacheDirectory
from fedauc.member.column_findings import MIN_EXPECTED_ONE_COUNT
from fedauc.member.member import Member
from fedauc.member.partition_cache import CacheEntry, PartitionCache
from fedauc.member.promoted_model import ModelFiles

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 10.0
MIN_FILE_COUNT = 3  # Fewer files are divided into consecutive parts,
PART_COUNT, MIN_PART_SIZE = 128, 32  # of which one then lies within each of 60 days.
ALERT_RATE = 0.01  # A sample has too few alerts at the threshold for 0.1%.
MAX_SCORED_ROW_COUNT = 1 << 17  # Of all files.
ALERTS = ""  # The `column` of a finding about the alert rate.

_Part = tuple[Partition, PartitionSummary]


class DriftFinding(msgspec.Struct, frozen=True):
    column: str
    text: str  # About the last of `locations`.
    locations: list[str]  # Each is a file's path, and for a part also its rows.
    is_current: bool  # Whether the newest rows have it.


class DriftReport(msgspec.Struct):
    """The newest file is the last in path order."""

    file_count: int = 0
    # The newest file's distance from the typical one, from 0 to 1: about the share of changed rows.
    column_drifts: dict[str, float] = {}
    # Of legitimate rows, at the model's threshold for `ALERT_RATE`. None if it cannot score them.
    alert_rate: float | None = None
    typical_alert_rate: float | None = None
    findings: list[DriftFinding] = []


def measure_drift(
    directory: str | Path, data: str | Path | None = None, *, model_name: str | None = None
) -> DriftReport:
    """Read a member's files, as its model in use would. `data` replaces that of member.toml."""
    config = load_member_config(Path(directory)).select_one_model(model_name)
    files = ModelFiles(config.state_directory, config.require_approval)
    files.promoted.read_model()
    files.read_versions()
    if not (model := files.served.model or files.promoted.model):
        raise FedaucError(
            f"{config.state_directory} has no model yet, which would name the columns"
        )
    if (source := scan_source(path := data or config.get_source())).is_absent:
        raise create_empty_source_error(path)
    request = msgspec.structs.replace(
        create_request(model.label, model.feature_spec), csv=config.csv
    )
    cache = PartitionCache(CacheDirectory(None))
    cache.update_entries(source.files, request, (MAX_SCORED_ROW_COUNT,) * 2)
    if errors := [*source.errors, *cache.errors.values()]:
        raise errors[0]
    return compare_files(list(cache.entries.values()), model, config.allowed_modules)


def compare_files(
    entries: Sequence[CacheEntry], model: TrainedModel | None, allowed_modules: Collection[str]
) -> DriftReport:
    parts = sorted(((x.partition, x.summary) for x in entries), key=lambda part: part[0].path)
    counts = sum_row_counts([partition for partition, _ in parts])
    class_index = int(counts[1] >= counts[0])
    parts = [part for part in parts if part[1].row_counts[class_index] >= statistics.MIN_ROW_COUNT]
    if not (report := DriftReport(len(parts))).file_count:
        return report
    if len(parts) < MIN_FILE_COUNT:
        parts = [x for file, _ in parts for x in _split_file(file, class_index, len(parts))]
    texts = _compare_columns([summary for _, summary in parts], class_index, report)
    if model and class_index:
        with suppress(FedaucError):  # It may lack the threshold, or need another column.
            texts[ALERTS] = _compare_alerts(parts, model, allowed_modules, report)
    for column, items in texts.items():
        if 0 < 2 * len(items) <= len(parts):  # A column that differs in most files has no norm.
            locations, last = [parts[index][0].path for index in items], max(items)
            report.findings.append(
                DriftFinding(column, items[last], locations, last + 1 == len(parts))
            )
    return report


def _split_file(partition: Partition, class_index: int, file_count: int) -> Iterator[_Part]:
    rows = np.r_[partition.get_class_rows(class_index, MAX_SCORED_ROW_COUNT)]
    rows = rows[partition.sample.row_numbers[rows].argsort()]
    groups = np.array_split(rows, np.clip(len(rows) // MIN_PART_SIZE, 1, PART_COUNT // file_count))
    for indexes in map(np.sort, groups):
        sample, priorities = partition.sample.take_rows(indexes), partition.priorities[indexes]
        path = (
            f"{partition.path}, rows {sample.row_numbers.min():,} to {sample.row_numbers.max():,}"
        )
        part = replace(partition, path=path, sample=sample, priorities=priorities)
        yield part, summarize_partitions([part])


def _select_median(values: statistics.Values) -> statistics.Values:
    """An odd count gives a file's own value, so the newest file does not break a tie."""
    index = (len(values) - 1) // 2
    return np.asarray(np.sort(values[: 2 * index + 1], axis=0)[index])


def _compare_columns(
    summaries: list[PartitionSummary], class_index: int, report: DriftReport
) -> dict[str, dict[int, str]]:
    """Return the shifts by column and by the part's index."""
    common = set(summaries[-1].columns).intersection(*(item.columns for item in summaries))
    if not (columns := [column for column in summaries[-1].columns if column in common]):
        return {}
    values = np.stack([item.select_columns(columns).values[:, class_index] for item in summaries])
    names = [name for name, _ in columns]
    row_counts = [item.row_counts[class_index] for item in summaries]
    typical = Profile(sum(row_counts) // 2, _select_median(values))
    distances = statistics.measure_distances(values, typical.values)
    report.column_drifts = dict(zip(names, distances[-1].tolist(), strict=True))
    texts: dict[str, dict[int, str]] = {name: {} for name in names}
    # A calendar column, such as the weekday, has one value in each file.
    varying = set(compress(names, typical.values[:, DISTINCT] > 1))
    profiles = list(map(Profile, row_counts, values))
    for index, shifts in enumerate(statistics.compare_profiles(profiles, typical, names)):
        for (kind, name), shift in shifts.items():
            if name in varying or kind == "missing_values":
                texts[name].setdefault(index, f"{shift.description} the typical file")
        is_changed = distances[index] * row_counts[index] >= MIN_EXPECTED_ONE_COUNT
        for name in varying.intersection(
            compress(names, is_changed & (values[index, :, DISTINCT] == 1))
        ):
            texts[name][index] = "all values are equal, unlike in the typical file"
    return texts


def _compare_alerts(
    parts: list[_Part], model: TrainedModel, allowed_modules: Collection[str], report: DriftReport
) -> dict[int, str]:
    threshold, limit = model.get_threshold(ALERT_RATE), -(-MAX_SCORED_ROW_COUNT // len(parts))
    samples = [item.sample.take_rows(item.get_class_rows(1, limit)) for item, _ in parts]
    if not all(set(model.feature_spec.column_names) <= set(x.cells.column_names) for x in samples):
        return {}
    scorer, sizes = Scorer(model, allowed_modules), np.array(list(map(len, samples)))
    counts = np.array([np.sum(scorer.score_batch(sample) > threshold) for sample in samples])
    rates = counts / sizes
    report.alert_rate = rates[-1].item()
    report.typical_alert_rate = typical = _select_median(rates).item()
    # Anscombe's transform gives a Poisson count a standard deviation of 1.
    errors = 2 * np.abs(np.sqrt(counts + 3 / 8) - np.sqrt(typical * sizes + 3 / 8))
    is_far = np.maximum(rates, typical) >= MAX_ALERT_RATE_FACTOR * np.minimum(rates, typical)
    return {
        index: f"the alert rate is {rates[index]:.2%}, against {typical:.2%} in the typical file"
        for index in np.flatnonzero(is_far & (errors >= statistics.MIN_STANDARD_ERRORS)).tolist()
    }


def describe_finding(finding: DriftFinding) -> str:
    subject = f"column {finding.column!r}: " if finding.column else ""
    *others, last = finding.locations
    suffix = f", and {len(others)} more from {others[0]}" if others else ""
    return f"{subject}{finding.text} ({last}{suffix})"


class DriftMonitor:
    """Keeps `report` current between jobs, and logs each new finding."""

    def __init__(self, member: Member) -> None:
        self.report, self.member = DriftReport(), member
        self._inputs: object = None  # Those of `report`.

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if not (self.member.session.assignment or self.member.prefetch.future):
                try:
                    await asyncio.to_thread(self.update_report)
                except Exception:  # Training does not depend on it.
                    logger.exception("%s: cannot measure the drift", self.member.name)

    def update_report(self) -> None:
        member, known = self.member, {(x.column, x.locations[-1]) for x in self.report.findings}
        entries = member.list_cache_entries()
        model = member.model_files.served.model or member.model_files.promoted.model
        inputs = model, {(x.partition.path, x.partition.checksum) for x in entries}
        if entries and inputs != self._inputs:
            self._inputs = inputs
            self.report = compare_files(entries, model, member.config.allowed_modules)
            for finding in self.report.findings:
                if (finding.column, finding.locations[-1]) not in known:
                    logger.warning("%s: drift: %s", member.name, describe_finding(finding))
