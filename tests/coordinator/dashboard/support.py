"""Dashboards of three replicas on loopback ports, over a state that the test controls."""

import socket
from contextlib import ExitStack

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.coordinator.dashboard.server import Dashboard
from fedauc.deployment.config import ReplicaAddress, ReplicaConfig
from fedauc.pki.authority import Authority
from fedauc.protocol.operator_messages import (
    Job,
    JobStatus,
    MemberFinding,
    ReplicaStatus,
    VersionSummary,
)
from fedauc.replication.interface import LogStatus
from tests.transport.support import close_after_test, issue_credentials

PASSWORD = "0123456789abcdef"
MARKUP = """</script><!-- <img src=x onerror="window.isInjected=true"><b>$data &amp;</b>"""


def create_job(last_version, job_id=1, start_version=0):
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
    )


def create_summary(version):
    scores = np.linspace(0, 100, 50, dtype=np.float32)
    return VersionSummary(
        version=version,
        job_id=1,
        digest="ab" * 32,
        leader=int(version > 5),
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


class ControlledSource:
    def __init__(self, replica_id, jobs):
        self.replica_id, self.jobs, self.read_count = replica_id, jobs, 0
        self.role = "follower" if replica_id else "leader"

    def get_status(self):
        log = LogStatus(self.role, 1, 0, 1, 1)
        version = self.jobs[-1].last_version if self.jobs else 0
        return ReplicaStatus(self.replica_id, log, version, self.role == "leader", 12, [])

    def list_jobs(self):
        return self.jobs

    def get_job_status(self, job):
        if self.role != "leader":
            return JobStatus(job)
        return JobStatus(job, "below the quorum", [f"missing {MARKUP}"], {MARKUP: MARKUP})

    def get_summary(self, version):
        self.read_count += 1
        return create_summary(version)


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
        self.servers = [Dashboard(self.configs[index], self.sources[index]) for index in (0, 1)]
        self.silent_socket = socket.create_server(("127.0.0.1", ports[2]))
        for resource in [*self.servers, self.silent_socket]:
            close_after_test(resource)
        self.port = ports[1]
        self.url = f"https://127.0.0.1:{self.port}"
