"""The output directory of a simulation.

A run replaces the outputs of the previous run and nothing else.
"""

from collections.abc import Iterator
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
_CLUSTER_PATTERNS = (
    "deployment",
    "backups/[0-9]",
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
    ".*.tmp",  # From `replace_file` in a killed process.
)
_RECORDED_PATTERNS = (*_FILE_NAMES, *(f"{CLUSTER_DIRECTORY}/{p}" for p in _CLUSTER_PATTERNS))


class RunDirectoryError(FedaucError):
    """The output directory cannot be used."""


@contextmanager
def claim_run_directory(directory: Path) -> Iterator[None]:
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
            replace(outputs, patterns=_RECORDED_PATTERNS).record_outputs(directory)
