"""The processes and tables of the year, in the working directory."""

import io
import json
import os
import re
import shlex
import struct
import time
from collections.abc import Callable
from contextlib import ExitStack, redirect_stdout
from datetime import UTC, datetime
from pathlib import Path
from string import Template
from typing import Any

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.cli.main import app
from fedauc.simulation.cluster.local_cluster import reserve_port
from fedauc.simulation.processes.process_groups import ProcessGroup, supervise_groups

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs" / "operators"
TIMEOUT_SECONDS = 120
FEATURE_COUNT, WINDOW_FILE_COUNT = 6, 3
MEMBER_ROW_COUNTS, HOLDOUT_ROW_COUNTS = (150, 600), (400, 44_000)  # Fraud, then legitimate.


def read_blocks(page: str, heading: str, language: str = "sh") -> list[str]:
    section = (DOCS_DIRECTORY / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)


def run_script(script: str, **variables: object) -> str:
    """Run each line in this process, which saves its imports. Return the output."""
    with redirect_stdout(io.StringIO()) as output:
        for line in Template(script).substitute(variables).splitlines():
            program, *arguments = shlex.split(line, comments=True)
            assert program == "fedauc", line
            assert not app(arguments, standalone_mode=False), f"{line}: {output.getvalue()}"
    return output.getvalue()


def read_json(command: str) -> Any:
    return json.loads(run_script(f"fedauc {command} --json"))


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout: {description}"
        time.sleep(0.1)


def set_day(day: int) -> str:
    """Return the date."""
    with Path(os.environ["YEAR_CLOCK_FILE"]).open("r+b") as file:
        file.write(struct.pack("d", day * 86400))
    return datetime.fromtimestamp(time.time(), UTC).date().isoformat()


def write_table(path: Path, day: int, source_index: int, row_counts: tuple[int, int]) -> None:
    labels = np.repeat([1, 0], row_counts)
    generator = np.random.default_rng([day, source_index])
    values = generator.normal(labels * 0.6, size=(FEATURE_COUNT, len(labels)))
    columns = {f"feature_{index}": column for index, column in enumerate(values)}
    ids = (10 * day + source_index) * 10**6 + np.arange(len(labels))
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"transaction_id": ids, **columns, "label": labels}), path)


class Consortium:
    def __init__(self, stack: ExitStack) -> None:
        self.replica_directories = [Path(f"consortium/replicas/{index}") for index in range(3)]
        self.groups: dict[Path, ProcessGroup] = {}  # By directory.
        self.member_names: list[str] = []
        self._start_group = stack.enter_context(supervise_groups())
        triples = (":".join(str(reserve_port(stack)) for _ in range(3)) for _ in range(3))
        run_script("fedauc init consortium" + "".join(f" --replica 127.0.0.1:{x}" for x in triples))
        for directory in self.replica_directories:
            self.start_replica(directory)

    def start_replica(self, directory: Path) -> None:
        path = directory / "replica.toml"
        path.write_text("worker_count = 1\n" + path.read_text())
        self._start_service("coordinator", directory)

    def start_member(self, name: str) -> None:
        self.member_names.append(name)
        Path("data", name).mkdir(parents=True)
        self._start_service("member", Path("consortium/members", name), "--data", f"data/{name}")

    def stop_service(self, directory: Path) -> None:
        group = self.groups.pop(directory)
        group.kill()
        group.wait_for_exit()

    def export_tables(self, day: int, date: str) -> None:
        write_table(Path("holdout.parquet"), day, 0, HOLDOUT_ROW_COUNTS)
        for name in self.member_names:
            path = Path("data", name, f"{date}.parquet")
            write_table(path, day, 1 + int(name[-1]), MEMBER_ROW_COUNTS)
            for old_path in sorted(path.parent.iterdir())[:-WINDOW_FILE_COUNT]:
                old_path.unlink()

    def measure_processes(self) -> dict[str, float]:
        """Return the largest replica's and member's usage, which no change of leader affects."""
        usage: dict[str, float] = {}
        for directory, group in self.groups.items():
            assert not (description := group.describe_unexpected_exit()), description
            role = "replica" if directory in self.replica_directories else "member"
            main_process = psutil.Process(group.process.pid)
            processes = [main_process, *main_process.children(recursive=True)]
            # Unlike pages of files, the kernel cannot reclaim these.
            memory = [process.memory_info() for process in processes]
            values = {
                "megabytes": round(sum(item.rss - item.shared for item in memory) / 1e6, 1),
                "descriptors": sum(process.num_fds() for process in processes),
            }
            for name, value in values.items():
                usage[f"{role}_{name}"] = max(usage.get(f"{role}_{name}", 0), value)
        return usage

    def _start_service(self, command: str, directory: Path, *options: str) -> None:
        log_path = Path(f"{command}-{directory.name}.log")
        self.groups[directory] = self._start_group(
            ["fedauc", command, directory, *options], log_path
        )
