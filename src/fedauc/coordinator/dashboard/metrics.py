"""Prometheus metrics of one replica, computed when scraped. See docs/operators/operations.md."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily

from fedauc.coordinator.dashboard.peer_status import ModelStatus
from fedauc.coordinator.dashboard.view import count_excluded_members
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.job_report import JobReport, MemberStatus
from fedauc.protocol.operator_messages import JobStateName, ReplicaStatus, VersionSummary
from fedauc.replication.contract.generation import Generation

Gauge = tuple[str, str, float]  # The name without its prefix, the description and the value.
Sample = tuple[str, str, float, dict[str, str]]  # With the labels.


@dataclass
class ReplicaMetrics:
    replica: ReplicaStatus
    models: "list[ModelMetrics]"
    certificate_expires_at: float
    disk_free_bytes: int
    is_ready: bool
    generation: Generation

    def encode_text(self) -> bytes:
        return generate_latest(self)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        families: dict[str, GaugeMetricFamily] = {}
        for name, description, value, labels in self._list_samples():
            family = families.setdefault(name, GaugeMetricFamily(f"fedauc_{name}", description))
            family.add_sample(family.name, labels, value)
        yield from families.values()

    def _list_samples(self) -> Iterator[Sample]:
        yield from ((*gauge, {}) for gauge in self._list_gauges())
        for host in self.replica.worker_hosts:
            labels = {"host": host.name}
            yield "worker_host_up", "0 if the worker host has left.", not host.failure, labels
            yield "worker_host_members", "Members connected to it.", host.member_count, labels
        for expiry in self.replica.certificate_expiries:
            description = "Unix time at which the role's first certificate in use expires."
            yield (
                "first_expiry_timestamp_seconds",
                description,
                expiry.expires_at,
                {"role": expiry.role},
            )
        for group in self.replica.serving_groups:
            labels = {} if group.model_name == DEFAULT_MODEL else {"model": group.model_name}
            if served := group.served:
                labels |= {
                    "version": f"{served.version}",
                    "candidate": f"{served.candidate_version}",
                }
            yield "serving_members", "Members by the version in use.", group.member_count, labels
        for model in self.models:
            # The default model's series are those of a cluster without named models.
            name = model.status.summary.name
            model_label = {} if name == DEFAULT_MODEL else {"model": name}
            yield from ((*sample[:3], sample[3] | model_label) for sample in model.list_samples())

    def _list_gauges(self) -> list[Gauge]:
        replica = self.replica
        return [
            ("leader", "1 if this replica serves as the leader.", replica.is_serving),
            ("ready", "1 if this replica has caught up and could lead.", self.is_ready),
            ("term", "The consensus term.", replica.log.term),
            ("commit_index", "The newest committed log index.", replica.log.commit_index),
            ("connected_members", "Members served by the leader.", replica.connected_member_count),
            ("certificate_expiry_timestamp_seconds", "Unix time.", self.certificate_expires_at),
            ("disk_free_bytes", "Free space on the log's file system.", self.disk_free_bytes),
            ("disk_low", "1 if a disk is short of its reserve.", bool(replica.disk_warning)),
            ("generation", "The number of its newest generation.", self.generation.number),
            ("generation_replicas", "Replicas of that generation.", len(self.generation.voters)),
            (
                "conflicting_generations",
                "Known generations that neither supersede its own nor precede it.",
                len(replica.conflicting_generations),
            ),
            (
                "erasure_pending",
                "1 until it has erased what the log demands.",
                bool(replica.erasure.detail),
            ),
            ("archive_enabled", "1 if it has an archive.", bool(self.generation.archive_url)),
            (
                "archive_failing",
                "1 if its last request to the archive failed.",
                bool(replica.log.archive_error),
            ),
        ]


@dataclass
class ModelMetrics:
    status: ModelStatus
    newest: VersionSummary | None
    report: JobReport | None  # Of the newest job that has started.

    def list_samples(self) -> Iterator[Sample]:
        yield from ((*gauge, {}) for gauge in self._list_gauges())
        if job := self.status.job:
            for state in get_args(JobStateName)[1:]:  # It has left the queue.
                is_current = job.job.state == state
                yield "job_state", "1 for the newest job's state.", is_current, {"state": state}
        for phase, seconds in self.newest.phase_seconds.items() if self.newest else ():
            description = "Phase durations of the newest version's round."
            yield "phase_seconds", description, seconds, {"phase": phase}
        if self.report:
            outcomes = [member.status for member in self.report.members]
            for name in get_args(MemberStatus):
                count = outcomes.count(name)
                yield "job_members", "Members of the newest job.", count, {"outcome": name}

    def _list_gauges(self) -> list[Gauge]:
        model, job, newest = self.status.summary, self.status.job, self.newest
        gauges: list[Gauge] = [
            ("version", "The newest applied model version.", model.version),
            ("promoted_version", "The promoted version, or 0.", model.promoted_version or 0),
            ("queued_jobs", "Jobs that wait for the model.", len(model.queued_job_ids)),
            (
                "retrain_failed",
                "1 if the newest ended job that is no trial failed, or its promotion was refused.",
                model.has_retrain_failed,
            ),
        ]
        if current := self.status.running_evaluation or job:
            gauges += [
                ("job_waiting", "1 if the open round is overdue.", bool(current.waiting_reason)),
                (
                    "missing_members",
                    "Members that an overdue round lacks.",
                    len(current.missing_members),
                ),
                (
                    "declined_members",
                    "Members that declined the job.",
                    len(current.declined_members),
                ),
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
