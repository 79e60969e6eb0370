"""Writes release-0.1.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.1.0 89c556e
    PYTHONPATH=../fedauc-0.1.0/src python tests/upgrade/write_fixture.py

Job 1 has a small network, job 2 has the default one, and job 3 is running with an accepted update
that no version holds. The certificates are valid for a century, and their keys protect nothing.
"""

import asyncio
import json
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import uvloop

from fedauc.api import Cluster, predict_table, save_model
from fedauc.deployment import provisioning
from fedauc.deployment.config import (
    ReplicaAddress,
    load_member_config,
    load_replica_config,
    save_config,
)
from fedauc.member.member import Member
from fedauc.rounds.records import RECORD_FORMAT_VERSION
from fedauc.simulation.local_cluster import reserve_port

MEMBER_NAMES = [f"bank_{index}" for index in range(4)]
SMALL_MODEL = "[model]\nhidden_sizes = [8]\n"
JOB_FILES = [
    f"rounds = 20\n{SMALL_MODEL}",
    "rounds = 2\n",
    f"rounds = 50\nreceipt_delay_seconds = 0.5\nlocal_steps = 2\n{SMALL_MODEL}",
]
LAST_VERSION = 24
CENTURY = timedelta(days=36_500)


class StallingMember(Member):
    def answer_model(self):
        model = self.session.model
        if self.name == MEMBER_NAMES[0] or not model or model.version < LAST_VERSION:
            super().answer_model()


def write_table(path, seed, row_count):
    generator = np.random.default_rng(seed)
    label = generator.random(row_count) < 0.2
    is_online = generator.random(row_count) < 0.3 + 0.4 * label
    columns = {
        "amount": np.exp(generator.normal(3 + label, 1)).round(),
        "card_age": pa.array(
            generator.integers(0, 60 - 20 * label), mask=generator.random(row_count) < 0.1
        ),
        "channel": np.where(is_online, generator.choice(["online", "ONLINE"], row_count), "chip"),
        "mcc": generator.choice(["742", "00742", "5411", "5812"], row_count),
        "label": label.astype(int),
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)


def create_deployment(directory, stack):
    authority = sys.modules[provisioning.Authority.__module__]
    authority.AUTHORITY_LIFETIME, authority.CLOCK_SKEW_ALLOWANCE = CENTURY, CENTURY / 10
    ports = [[reserve_port(stack) for _ in range(3)] for _ in range(3)]
    provisioning.create_deployment(directory, [ReplicaAddress("127.0.0.1", *row) for row in ports])
    applicants = [
        provisioning.Applicant("operator", "admin"),
        *(provisioning.Applicant("replica", str(index)) for index in range(3)),
        *(provisioning.Applicant("member", name, (150, 600)) for name in MEMBER_NAMES),
    ]
    provisioning.enroll_applicants(directory, applicants, CENTURY)


def start_processes(root, stack):
    for directory in sorted((root / "deployment/replicas").iterdir()):
        config = load_replica_config(directory)
        config.worker_count = 1
        save_config(config)
        command = [sys.executable, "-m", "fedauc", "coordinator", directory]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(process.terminate)

    async def run_member(name):
        config = load_member_config(root / "deployment/members" / name)
        config.data = str(root / f"data/members/{name}.parquet")
        await StallingMember(config).run()

    async def run_members():
        await asyncio.gather(*map(run_member, MEMBER_NAMES))

    threading.Thread(target=uvloop.run, args=[run_members()], daemon=True).start()


def run_jobs(root, cluster):
    for job_id, text in enumerate(JOB_FILES, 1):
        path = root / f"job-{job_id}.toml"
        path.write_text(f'holdout = "data/holdout.parquet"\n{text}')
        cluster.submit_job(path, f"request-{job_id}")
        if job_id < len(JOB_FILES):
            cluster.wait_for_job(job_id)
    while True:
        status = cluster.get_job_status()
        if status.job.last_version == LAST_VERSION and status.waiting_reason:
            break
        time.sleep(0.1)
    scores = {}
    for job in cluster.list_jobs():
        model = cluster.get_model(job.last_version)
        save_model(model, root / f"version-{model.version}.safetensors")
        scores[model.version] = predict_table(model, root / "data/holdout.parquet")[:200].tolist()
    versions = [summary for job_id in (1, 2, 3) for summary in cluster.list_versions(job_id)]
    expected = {"versions": msgspec.to_builtins(versions), "scores": scores}
    (root / "expected.json").write_text(json.dumps(expected))


def main():
    if RECORD_FORMAT_VERSION != 1:
        sys.exit("PYTHONPATH must name the source directory of fedauc 0.1.0")
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        write_table(root / "data/holdout.parquet", len(MEMBER_NAMES), 2000)
        for seed, name in enumerate(MEMBER_NAMES):
            write_table(root / f"data/members/{name}.parquet", seed, 500)
        with ExitStack() as stack:
            create_deployment(root / "deployment", stack)
            start_processes(root, stack)
            run_jobs(root, stack.enter_context(Cluster(root / "deployment/operator")))
        with tarfile.open(Path(__file__).with_name("release-0.1.0.tar.xz"), "w:xz") as archive:
            archive.add(
                root, ".", filter=lambda entry: entry.replace(uname="", gname="", deep=False)
            )


if __name__ == "__main__":
    main()
