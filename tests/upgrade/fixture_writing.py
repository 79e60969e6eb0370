"""What the fixture writers share. It must run with the source of every earlier release.

The certificates are valid for a century, and their keys protect nothing.
"""

import asyncio
import importlib
import json
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager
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

MEMBER_NAMES = [f"bank_{index}" for index in range(4)]
CENTURY = timedelta(days=36_500)


def import_moved_module(package, subpackage, name):
    """Releases before 0.5.0 have no `subpackage`."""
    try:
        return importlib.import_module(f"fedauc.{package}.{name}")
    except ModuleNotFoundError:
        return importlib.import_module(f"fedauc.{package}.{subpackage}.{name}")


def generate_columns(generator, row_count):
    label = generator.random(row_count) < 0.2
    is_online = generator.random(row_count) < 0.3 + 0.4 * label
    return {
        "amount": np.exp(generator.normal(3 + label, 1)).round(),
        "card_age": pa.array(
            generator.integers(0, 60 - 20 * label), mask=generator.random(row_count) < 0.1
        ),
        "channel": np.where(is_online, generator.choice(["online", "ONLINE"], row_count), "chip"),
        "mcc": generator.choice(["742", "00742", "5411", "5812"], row_count),
        "label": label.astype(int),
    }


def write_table(path, columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)


def create_deployment(directory, stack):
    reserve_port = import_moved_module("simulation", "cluster", "local_cluster").reserve_port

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


@contextmanager
def run_replicas(root):
    with ExitStack() as stack:
        for directory in sorted((root / "deployment/replicas").iterdir()):
            config = load_replica_config(directory)
            config.worker_count = 1
            save_config(config)
            command = [sys.executable, "-m", "fedauc", "coordinator", directory]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        yield stack.enter_context(Cluster(root / "deployment/operator"))


def start_members(root, member_source, last_version):
    """After `last_version`, only one member answers, so the round stays open."""

    class StallingMember(Member):
        def answer_model(self):
            session = self.session  # From 0.5.0 on, it also answers an uncommitted version.
            model = getattr(session, "get_epoch_model", lambda: session.model)()
            if self.name == MEMBER_NAMES[0] or not model or model.version < last_version:
                super().answer_model()

    async def run_member(name):
        config = load_member_config(root / "deployment/members" / name)
        config.data = str(root / member_source.format(name=name))
        await StallingMember(config).run()

    async def run_members():
        await asyncio.gather(*map(run_member, MEMBER_NAMES))

    threading.Thread(target=uvloop.run, args=[run_members()], daemon=True).start()


@contextmanager
def run_deployment(root, member_source, last_version):
    """Yield a client of a new deployment."""
    with ExitStack() as stack:
        create_deployment(root / "deployment", stack)
        start_members(root, member_source, last_version)
        yield stack.enter_context(run_replicas(root))


def write_outputs(root, cluster, last_version):
    """Wait until the running job stalls, then store each job's last model and the history."""
    while True:
        status = cluster.get_job_status()
        if status.job.last_version == last_version and status.waiting_reason:
            break
        time.sleep(0.1)
    scores, versions = {}, []
    for job in cluster.list_jobs():
        model = cluster.get_model(job.last_version)
        save_model(model, root / f"version-{model.version}.safetensors")
        scores[model.version] = predict_table(model, root / "data/holdout.parquet")[:200].tolist()
        versions += cluster.list_versions(job.job_id)
    expected = {"versions": msgspec.to_builtins(versions), "scores": scores}
    (root / "expected.json").write_text(json.dumps(expected))


@contextmanager
def create_fixture(release, record_format_version):
    """Yield a directory, which then becomes the archive of `release`."""
    records = import_moved_module("rounds", "state", "records")
    if record_format_version != records.RECORD_FORMAT_VERSION:
        sys.exit(f"PYTHONPATH must name the source directory of fedauc {release}")
    with tempfile.TemporaryDirectory() as root:
        yield Path(root)
        for path in Path(root).glob("deployment/replicas/*/ballast"):  # Incompressible filler.
            path.unlink()
        path = Path(__file__).with_name(f"release-{release}.tar.xz")
        with tarfile.open(path, "w:xz", preset=9) as archive:  # Its window spans the replicas.
            archive.add(
                root, ".", filter=lambda entry: entry.replace(uname="", gname="", deep=False)
            )
