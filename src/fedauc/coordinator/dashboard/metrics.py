"""Prometheus metrics of one replica, computed when scraped. docs/operations.md lists them."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily

from fedauc.coordinator.dashboard.peer_status import LocalStatus
from fedauc.coordinator.dashboard.view import count_excluded_members
from fedauc.protocol.job_report import JobReport, MemberStatus
from fedauc.protocol.operator_messages import JobState, VersionSummary
from fedauc.replication.generation import Generation


@dataclass
class ReplicaMetrics:
    status: LocalStatus
    newest: VersionSummary | None
    report: JobReport | None  # Of the newest job.
    promoted_version: int | None
    certificate_expires_at: float
    disk_free_bytes: int
    is_ready: bool
    generation: Generation

    def encode_text(self) -> bytes:
        return generate_latest(self)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, description, value in self._list_gauges():
            yield GaugeMetricFamily(f"fedauc_{name}", description, value)
        if self.status.job:
            states = get_args(JobState)
            values = {state: float(self.status.job.job.state == state) for state in states}
            yield _create_family("job_state", "1 for the newest job's state.", "state", values)
        hosts = self.status.replica.worker_hosts
        values = {host.name: float(not host.failure) for host in hosts}
        yield _create_family("worker_host_up", "0 if the worker host has left.", "host", values)
        values = {host.name: float(host.member_count) for host in hosts}
        yield _create_family("worker_host_members", "Members connected to it.", "host", values)
        if self.newest:
            description = "Phase durations of the newest version's round."
            yield _create_family("phase_seconds", description, "phase", self.newest.phase_seconds)
        if self.report:
            outcomes = [member.status for member in self.report.members]
            values = {name: float(outcomes.count(name)) for name in get_args(MemberStatus)}
            yield _create_family("job_members", "Members of the newest job.", "outcome", values)

    def _list_gauges(self) -> list[tuple[str, str, float]]:
        replica, job, newest = self.status.replica, self.status.job, self.newest
        gauges: list[tuple[str, str, float]] = [
            ("leader", "1 if this replica serves as the leader.", replica.is_serving),
            ("ready", "1 if this replica has caught up and could lead.", self.is_ready),
            ("term", "The consensus term.", replica.log.term),
            ("commit_index", "The newest committed log index.", replica.log.commit_index),
            ("version", "The newest applied model version.", replica.version),
            ("promoted_version", "The promoted version, or 0.", self.promoted_version or 0),
            ("connected_members", "Members served by the leader.", replica.connected_member_count),
            ("certificate_expiry_timestamp_seconds", "Unix time.", self.certificate_expires_at),
            ("disk_free_bytes", "Free space on the log's file system.", self.disk_free_bytes),
            ("generation", "The number of its newest generation.", self.generation.number),
            ("generation_replicas", "Replicas of that generation.", len(self.generation.voters)),
            (
                "conflicting_generations",
                "Known generations that neither supersede its own nor precede it.",
                len(replica.conflicting_generations),
            ),
            ("archive_enabled", "1 if it has an archive.", bool(self.generation.archive_url)),
            (
                "archive_failing",
                "1 if its last request to the archive failed.",
                bool(replica.log.archive_error),
            ),
        ]
        if job:
            gauges += [
                ("job_waiting", "1 if the open round is overdue.", bool(job.waiting_reason)),
                (
                    "missing_members",
                    "Members that an overdue round lacks.",
                    len(job.missing_members),
                ),
                ("declined_members", "Members that declined the job.", len(job.declined_members)),
            ]
        if job and (promotion := job.job.promotion):
            gauges.append(
                (
                    "job_promoted",
                    "0 if its promotion was refused.",
                    promotion.outcome != "not promoted" or job.job.is_trial,
                )
            )
            if change := promotion.auc_difference:
                description = "Its AUC minus the previously promoted version's, on the same rows."
                gauges.append(("job_auc_change", description, change.value))
        if self.report:
            count = sum(
                not all(finding.is_steady for finding in member.data_findings)
                for member in self.report.members
            )
            gauges.append(("members_with_data_findings", "New ones, in the newest job.", count))
        if newest:
            recall = newest.metrics.recall_at_0_1_percent
            gauges += [
                (
                    "version_timestamp_seconds",
                    "Unix time of the newest version.",
                    newest.created_at,
                ),
                ("holdout_auc", "Held-out AUC.", newest.metrics.auc),
                ("holdout_recall", "Held-out recall at 0.1% false positives.", recall),
                ("participants", "Updates in the newest version.", newest.participant_count),
                ("late_updates", "Those based on an older version.", newest.late_update_count),
                ("excluded_members", "Members screened out.", count_excluded_members(newest)),
                (
                    "two_replica_screening",
                    "1 if the helper also screened the newest version, in large groups.",
                    newest.is_screened_by_helper,
                ),
                ("pool_size", "Scores in the pool.", newest.pool_size),
                ("pool_mean_age_versions", "Mean age of the pool's scores.", newest.pool_mean_age),
            ]
        return gauges


def _create_family(
    name: str, description: str, label: str, values: dict[str, float]
) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"fedauc_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
