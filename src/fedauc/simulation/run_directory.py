"""The output directory of a simulation.

A run replaces the outputs of the previous run and nothing else.
"""

import glob
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from tempfile import mkdtemp

from fedauc.data.owned_outputs import OwnedOutputs
from fedauc.errors import FedaucError

MARKER_FILE = ".fedauc-run"
MODEL_FILE = "model.safetensors"
HISTORY_FILE = "history.jsonl"
REPORT_FILE = "report.json"
REPORT_PAGE_FILE = "report.html"
CLUSTER_DIRECTORY = "cluster"  # The deployment, the processes' logs and the logged payloads.

_FILE_NAMES = (MODEL_FILE, HISTORY_FILE, REPORT_FILE, REPORT_PAGE_FILE)
_OUTPUT_NAMES = (*_FILE_NAMES, CLUSTER_DIRECTORY)
# What a run creates in `CLUSTER_DIRECTORY`. A user may add other files while it runs.
_TEMPORARY_PATTERN = ".*.tmp"  # From `replace_file` in a killed process.
_CREDENTIAL_PATTERNS = (
    *("ca.pem", "certificate.pem", "key.pem", "revocations.json", _TEMPORARY_PATTERN),
    "allowlist-*.json",
)
_OPERATOR_PATTERNS = (
    *_CREDENTIAL_PATTERNS,
    *("operator.toml", "ca-key.pem", "dashboard-password", "roster.json", "roster.lock"),
    *("dashboard-ca.pem", "seen-versions-*.json"),
)
_REPLICA_PATTERNS = (
    *_CREDENTIAL_PATTERNS,
    *("replica.toml", "dashboard-password", "checkpoint", "voter.json", "ballast"),
    *("log/metadata", "log/metadata.[0-9]", "log/temporary"),
    *(f"log/{16 * '[0-9]'}.{suffix}" for suffix in ("segment", "index")),
)
_MEMBER_PATTERNS = (
    *_CREDENTIAL_PATTERNS,
    *("member.toml", "consent.toml", "data-history.json", MODEL_FILE),
    *("cache/last.job", "cache/*.partition", f"cache/{_TEMPORARY_PATTERN}"),
    f"records/job-{6 * '[0-9]'}.jsonl",
    *("reserve/records", "reserve/consent"),
    *(f"trained/{10 * '[0-9]'}-*", f"trained/{_TEMPORARY_PATTERN}"),
)
_CLUSTER_PATTERNS = (
    *(f"deployment/operator/{name}" for name in _OPERATOR_PATTERNS),
    *(f"deployment/replicas/[0-9]/{name}" for name in _REPLICA_PATTERNS),
    *(f"backups/[0-9]/{name}" for name in _REPLICA_PATTERNS),
    *(
        f"deployment/workers/[0-9].{digit_count * '[0-9]'}/{name}"
        for digit_count in (1, 2, 3)
        for name in (*_CREDENTIAL_PATTERNS, "worker.toml")
    ),
    "job.json",
    "version-gate",
    "replica-[0-9].log",
    "worker-*.log",
    "members.log",
    *(
        f"{stem}.{suffix}"
        for stem in ("operator", "members", "members-[0-9]*")
        for suffix in ("jsonl", "payloads", "summary.json")
    ),
    _TEMPORARY_PATTERN,
)


class RunDirectoryError(FedaucError):
    """The output directory cannot be used."""


@contextmanager
def claim_run_directory(directory: Path, member_names: Collection[str] = ()) -> Iterator[None]:
    """Every process that writes to `directory` must have exited when the block ends."""
    outputs = OwnedOutputs(directory, MARKER_FILE, _OUTPUT_NAMES, "simulate", RunDirectoryError)
    cluster_directory = directory / CLUSTER_DIRECTORY
    unfinished_path = cluster_directory / MARKER_FILE  # Exists until the outputs are recorded.
    with outputs.lock_directory():
        if unfinished_path.exists():  # A killed run's files cannot be told from a user's.
            cluster_directory.rename(mkdtemp(prefix="cluster-killed-", dir=directory))
        outputs.delete_outputs()
        cluster_directory.mkdir()
        unfinished_path.touch()
        try:
            yield
        finally:
            unfinished_path.unlink(missing_ok=True)
            patterns = _list_output_patterns(member_names)
            replace(outputs, patterns=patterns).record_outputs(directory)


def _list_output_patterns(member_names: Collection[str]) -> list[str]:
    member_patterns = (
        f"deployment/members/{glob.escape(name)}/{pattern}"
        for name in member_names
        for pattern in _MEMBER_PATTERNS
    )
    patterns = *_CLUSTER_PATTERNS, *member_patterns
    return [*_FILE_NAMES, *(f"{CLUSTER_DIRECTORY}/{pattern}" for pattern in patterns)]
