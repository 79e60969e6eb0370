"""Dashboards of three replicas on loopback ports, over a state that the test controls."""

import asyncio
import socket
from contextlib import ExitStack

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.coordinator.dashboard.server import Dashboard
from fedauc.deployment.config import ReplicaAddress, ReplicaConfig
from fedauc.evaluation.figures import summarize_result
from fedauc.evaluation.layout import EvaluationSettings
from fedauc.evaluation.result import AlertFigures, EvaluationResult, Figures, MemberCounts
from fedauc.pki.authority import Authority
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job_report import JobReport, MemberOutcome, ScreeningFinding
from fedauc.protocol.operator_messages import (
    Job,
    JobStatus,
    ManualPromotion,
    MemberFinding,
    ModelSummary,
    ReplicaStatus,
    VersionSummary,
)
from fedauc.replication.contract.interface import LogStatus
from tests.transport.support import close_after_test, issue_credentials

PASSWORD = "0123456789abcdef"
MARKUP = """</script><!-- <img src=x onerror="window.isInjected=true"><b>$data &amp;</b>"""


def create_job(last_version, job_id=1, start_version=0, **fields):
    return Job(
        job_id=job_id,
        request_id="request",
        name=f"job {MARKUP}",
        objective="pairwise",
        round_count=5000,
        member_count=12,
        start_index=1,
        start_version=start_version,
        last_version=last_version,
        submitted_at=1e9,
        started_at=1e9,
        **fields,
    )


def create_result(job_id, version, auc, hours=0, margin="The margin is small.", **fields):
    """Of 12 members, `absent` did not answer."""
    members = [MemberCounts(f"bank_{index:04}", "counted", (10, 1000)) for index in range(11)]
    closed = dict.fromkeys(set(Figures.__struct_fields__) - {"thresholds"})
    defaults = {
        "model_name": "default",
        "settings": EvaluationSettings(version=version, segment_column=MARKUP),
        "fraud_row_count": 110,
        "legitimate_row_count": 11_000,
        "recall_at_0_1_percent": 0.3,
        "recall_at_1_percent": 0.6,
        "thresholds": [
            AlertFigures(
                stated_false_positive_rate=0.01,
                score=1.0,
                recall=0.5,
                false_positive_rate=0.012,
                alert_rate=None,
            )
        ],
        "member_count": len(members),
        "segments": {MARKUP: Figures(thresholds=[], **closed)},
        "drift": None,
        "members": [*members, MemberCounts("absent", "missing")],
    }
    return EvaluationResult(
        job_id=job_id,
        version=version,
        auc=auc,
        created_at=1e9 + 3600 * hours,
        margin=margin,
        **defaults | fields,
    )


def create_summary(version):
    scores = np.linspace(0, 100, 50, dtype=np.float32)
    return VersionSummary(
        version=version,
        job_id=1,
        digest="ab" * 32,
        leader=int(version > 5),
        helper=2,
        screener=2 if version > 5 else 1,
        created_at=1e9 + version,
        metrics=compute_metrics(scores + version, scores),
        member_count=12,
        participant_count=11,
        late_update_count=1,
        pool_size=1000,
        pool_mean_age=1.5,
        findings=[MemberFinding(f"member {MARKUP}", "excluded", f"reason {MARKUP}")],
        phase_seconds={"collect": 0.25},
    )


def create_outcome(name, **fields):
    defaults = {
        "status": "participated",
        "detail": "",
        "row_counts": (1200, 1_200_000),
        "row_ceilings": None,
        "data_digest": "cd" * 16,
        "software_version": "1.2.3",
        "update_count": 3,
        "class_weights": (0.25, 0.125),
        "data_findings": [],
        "screening_findings": [],
    }
    return MemberOutcome(name=name, needs_attention=bool(fields), **defaults | fields)


def create_report(job, healthy_member_count=3):
    first, last = job.start_version + 1, job.last_version
    finding = ScreeningFinding("excluded", f"reason {MARKUP}", first, last, last - first + 1)
    members = [create_outcome(f"bank_{index:04}") for index in range(healthy_member_count)]
    members += [
        create_outcome("cents", data_findings=[DataFinding(kind="scale", text=f"scale {MARKUP}")]),
        create_outcome(
            f"member {MARKUP}", status="excluded", detail="excluded", screening_findings=[finding]
        ),
    ]
    return JobReport(
        job=job,
        software_version="1.2.3",
        settings={"label": "<img src=x>", "screening": {"enabled": False}},
        feature_columns=["amount", MARKUP],
        used_columns=["amount"],
        table_findings=[DataFinding(kind="auc", text=f"table {MARKUP}", is_fault=True)],
        reference_fraud_row_count=900,
        margin="The margin is 0.01 AUC.",
        promoted_version=None,
        manual_promotions=[ManualPromotion(first, MARKUP, 1e9, "attempt")],
        members=members,
    )


class MemoryPeers:
    """Delivers to the replicas in `network`, a dictionary by replica id."""

    def __init__(self, replica_id, network):
        self.replica_id, self.network, self.handlers = replica_id, network, {}
        network[replica_id] = self

    def send(self, peer_id, data, topic):
        if peer := self.network.get(peer_id):
            asyncio.get_running_loop().call_soon(peer.handlers[topic], self.replica_id, data)


class ControlledSource:
    def __init__(self, replica_id, jobs, results=None):
        self.results = results  # Of the evaluations, by job ID.
        self.replica_id, self.jobs, self.read_count = replica_id, jobs, 0
        self.role = "follower" if replica_id else "leader"
        self.impairment, self.promoted_version = "", None
        self.term, self.commit_index, self.manual_promotions = 1, 1, []

    def get_status(self):
        log = LogStatus(
            self.role,
            self.term,
            0,
            self.commit_index,
            self.commit_index,
            self.impairment,
            self.impairment,
        )
        versions = {job.model_name: job.last_version for job in self.jobs}
        fields = versions.get("default", 0), self.role == "leader", 12, []
        return ReplicaStatus(self.replica_id, log, *fields, model_versions=versions)

    def count_jobs(self):
        return len(self.jobs)

    def get_job(self, job_id):
        return self.jobs[job_id - 1]

    def list_jobs(self):
        return self.jobs

    def get_job_status(self, job):
        if job.state == "queued":
            return JobStatus(job, "queued behind job 1 of the same model")
        if self.role != "leader" or job.has_ended:
            return JobStatus(job)
        return JobStatus(job, "below the quorum", [f"missing {MARKUP}"], {MARKUP: MARKUP})

    def get_summary(self, model_name, version):
        self.read_count += 1
        return create_summary(version + 10 * (model_name != "default"))

    def read_evaluation(self, job_id):
        return self.results[job_id]

    def list_models(self):
        names = dict.fromkeys(["default", *(job.model_name for job in self.jobs)])
        return [self._summarize_model(name) for name in names]

    def _summarize_model(self, name):
        jobs = [job for job in self.jobs if job.model_name == name]
        started = [job for job in jobs if job.state != "queued"][::-1]
        return ModelSummary(
            name,
            12 if jobs or not self.jobs else 0,
            started[0].last_version if started else 0,
            self.promoted_version if name == "default" else None,
            next((job.job_id for job in started if not job.evaluated_version), None),
            next((job.job_id for job in started if job.state == "running"), None),
            [job.job_id for job in jobs if job.state == "queued"],
        )

    def list_manual_promotions(self, model_name):
        return self.manual_promotions if model_name == "default" else []

    async def get_report(self, job_id):
        return create_report(self.jobs[job_id - 1])


class Dashboards:
    """Replica 0 leads, replica 1 follows and serves `url`, and replica 2 never answers."""

    def __init__(self, directory):
        self.jobs, self.results, self.authority = [], {}, Authority.create_root("test")
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in "012"]
            ports = [item.getsockname()[1] for item in sockets]
        addresses = [ReplicaAddress("127.0.0.1", 1, 2, port) for port in ports]
        self.sources, self.configs = [], []
        for replica_id in range(3):
            config = ReplicaConfig(
                directory=directory / str(replica_id),
                cluster_id="test",
                replicas=addresses,
                replica_id=replica_id,
                listen_host="127.0.0.1",
            )
            issue_credentials(config.directory, self.authority, "replica", str(replica_id))
            (config.directory / "dashboard-password").write_text(PASSWORD + "\n")
            config.log_directory.mkdir()
            self.configs.append(config)
            self.sources.append(ControlledSource(replica_id, self.jobs, self.results))
        network = {}
        self.servers = [
            close_after_test(Dashboard(config, source, MemoryPeers(config.replica_id, network)))
            for config, source in zip(self.configs[:2], self.sources[:2], strict=True)
        ]
        self.port = ports[1]
        self.url = f"https://127.0.0.1:{self.port}"

    def add_evaluation(self, version, auc, **fields):
        job_id, last_version = len(self.jobs) + 1, self.jobs[-1].last_version
        result = self.results[job_id] = create_result(job_id, version, auc, **fields)
        fields = {"evaluated_version": version, "evaluation": summarize_result(result)}
        self.jobs.append(create_job(last_version, job_id, last_version, state="finished", **fields))
