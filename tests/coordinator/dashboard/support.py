"""Dashboards of three replicas on loopback ports, over a state that the test controls."""

import asyncio
import socket
from contextlib import ExitStack

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.coordinator.dashboard.server import Dashboard
from fedauc.deployment.config import ReplicaAddress, ReplicaConfig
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
    def __init__(self, replica_id, jobs):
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
        version = self.jobs[-1].last_version if self.jobs else 0
        return ReplicaStatus(self.replica_id, log, version, self.role == "leader", 12, [])

    def list_jobs(self):
        return self.jobs

    def get_job_status(self, job):
        if self.role != "leader":
            return JobStatus(job)
        return JobStatus(job, "below the quorum", [f"missing {MARKUP}"], {MARKUP: MARKUP})

    def get_summary(self, model_name, version):
        self.read_count += 1
        return create_summary(version + 10 * (model_name != "default"))

    def list_models(self):
        models = {"default": ModelSummary("default", 12, 0, self.promoted_version, None, None, [])}
        for job in self.jobs:
            promoted_version = self.promoted_version if job.model_name == "default" else None
            fields = 12, job.last_version, promoted_version, job.job_id, None, []
            models[job.model_name] = ModelSummary(job.model_name, *fields)
        return list(models.values())

    def list_manual_promotions(self, model_name):
        return self.manual_promotions if model_name == "default" else []

    async def get_report(self, job_id):
        return create_report(self.jobs[job_id - 1])


class Dashboards:
    """Replica 0 leads, replica 1 follows and serves `url`, and replica 2 never answers."""

    def __init__(self, directory):
        self.jobs, self.authority = [], Authority.create_root("test")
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
            self.sources.append(ControlledSource(replica_id, self.jobs))
        network = {}
        self.servers = [
            close_after_test(Dashboard(config, source, MemoryPeers(config.replica_id, network)))
            for config, source in zip(self.configs[:2], self.sources[:2], strict=True)
        ]
        self.port = ports[1]
        self.url = f"https://127.0.0.1:{self.port}"
