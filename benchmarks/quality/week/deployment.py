"""A local deployment that is operated with the code blocks of docs/operators/runbook.md."""

import json
import os
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.simulation.processes.process_groups import ProcessGroup, supervise_groups

RUNBOOK_PATH = Path(__file__).parents[3] / "docs" / "operators" / "runbook.md"
REPLICA_COUNT = 3
CEILING_FACTOR = 1.5
CONNECT_TIMEOUT_SECONDS = 120


def read_code_block(heading: str, language: str) -> str:
    section = RUNBOOK_PATH.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    (block,) = re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)
    return block


class Deployment:
    """Each replica and each member is a process of its own."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory = directory
        self.members: dict[str, ProcessGroup] = {}
        self._start_group = stack.enter_context(supervise_groups())
        (directory / "logs").mkdir(parents=True)
        (directory / "data").mkdir()
        ports = (":".join(str(reserve_port(stack)) for _ in range(3)) for _ in range(REPLICA_COUNT))
        addresses = " ".join(f"--replica 127.0.0.1:{triple}" for triple in ports)
        self.run_script(f"fedauc init consortium {addresses}")
        for replica_id in range(REPLICA_COUNT):
            path = directory / f"consortium/replicas/{replica_id}/replica.toml"
            path.write_text("worker_count = 1\n" + path.read_text())
            self._start_service(f"replica_{replica_id}", "coordinator", path.parent)

    def get_data_path(self, name: str) -> Path:
        return self.directory / "data" / f"{name}.parquet"

    def get_member_directory(self, name: str) -> Path:
        return self.directory / "consortium" / "members" / name

    def start_member(self, name: str, source: Path | None = None) -> None:
        source = source or self.get_data_path(name)
        arguments = "member", self.get_member_directory(name), "--data", source
        self.members[name] = self._start_service(name, *arguments)

    def wait_for_members(self) -> None:
        """A real member has long been running when a job starts."""
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            replicas = json.loads(self.run_script("fedauc status --json || true"))["replicas"]
            counts = [r["connected_member_count"] for r in replicas if isinstance(r, dict)]
            if sum(counts) == len(self.members):
                return
        raise TimeoutError(f"not all members connected within {CONNECT_TIMEOUT_SECONDS} s")

    def run_section(self, heading: str, **variables: object) -> str:
        return self.run_script(read_code_block(heading, "sh"), **variables)

    def run_script(self, script: str, **variables: object) -> str:
        """Return the output, which is also appended to logs/commands.log."""
        result = subprocess.run(
            ["bash", "-euc", f'fedauc() {{ "$0" -m fedauc "$@"; }}\n{script}', sys.executable],
            cwd=self.directory,
            env=os.environ
            | {"FEDAUC_OPERATOR": "consortium/operator"}
            | {name: str(value) for name, value in variables.items()},
            capture_output=True,
            text=True,
        )
        with (self.directory / "logs" / "commands.log").open("a") as log:
            log.write(f"$ {script.strip()}\n{result.stdout}{result.stderr}\n")
        if result.returncode:
            raise RuntimeError(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def _start_service(self, name: str, *arguments: str | Path) -> ProcessGroup:
        return self._start_group(["fedauc", *arguments], self.directory / "logs" / f"{name}.log")
