"""Times each command and Python call at its usual size and at ten times that size.

    python -m benchmarks.speed.commands [--job-scale 10] [--file-scale 10] [--seed 39001]

`--job-scale` multiplies the 300 members of a `card_window` consortium, their 300,000 rows, and the
210,000 held-out rows. `--file-scale` multiplies the 210,000 scored rows, the 300 files of a
member's window, and the one row of `score_table`. The model is from a job of 8 network rounds and
30 boosting rounds. A command's time includes the start of its process.
"""

import argparse
import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from itertools import cycle
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import uvloop

from benchmarks.local_deployment import LocalDeployment, run_deployment
from benchmarks.speed.time_to_target import STAGE_AHEAD_SECONDS
from fedauc import api
from fedauc.data.synthetic.window.writing import write_window
from fedauc.data.synthetic.writing import SyntheticSettings
from fedauc.deployment.config import load_member_config
from fedauc.member.data_loader import DataLoader
from fedauc.protocol.job import load_job_spec
from fedauc.simulation.processes.sizing import compute_worker_count

MEMBER_COUNT, MEMBER_ROW_COUNT, TABLE_ROW_COUNTS = 300, 300_000, (10_000, 200_000)
WINDOW_FILE_COUNT, FILE_ROW_COUNT = 300, 700
ROW_LIMITS = 8000, 30_000  # Of a mid-sized member.
JOB = 'holdout = "data/holdout.parquet"\nrounds = 38\nboosting_rounds = 30\n'
OPERATOR = "--operator deployment/operator"


def print_time(name: str, seconds: float) -> None:
    print(f"{name}: {seconds:.3g}", flush=True)


class Benchmark:
    def __init__(self, directory: Path, job_scale: int, file_scale: int) -> None:
        self.directory, self.job_scale, self.file_scale = directory, job_scale, file_scale

    def time_command(self, name: str, arguments: str = "", note: str = "") -> None:
        """`name` is the start of the command line."""
        command = [sys.executable, "-m", "fedauc", *f"{name} {arguments}".split()]
        start_time = time.perf_counter()
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        print_time(name + note, time.perf_counter() - start_time)
        if result.returncode:
            raise RuntimeError(f"`{name}` failed: {result.stdout[-500:]}{result.stderr[-500:]}")

    def time_call(self, name: str, call: Callable[[], object], call_count: int = 3) -> None:
        durations = []
        for _ in range(call_count):
            start_time = time.perf_counter()
            call()
            durations.append(time.perf_counter() - start_time)
        print_time(name, statistics.median(durations))

    def write_inputs(self, seed: int) -> None:
        scale, directory = self.job_scale, self.directory
        holdout_counts, row_counts = (
            (factor * TABLE_ROW_COUNTS[0], factor * TABLE_ROW_COUNTS[1])
            for factor in (scale, self.file_scale)
        )
        settings = SyntheticSettings(
            preset="card_window",
            member_count=scale * MEMBER_COUNT,
            row_count=scale * MEMBER_ROW_COUNT,
            fraud_rate=0.15,
            holdout_row_counts=holdout_counts,
            seed=seed,
        )
        self.time_call("synth", partial(write_window, directory / "data", settings, row_counts), 1)
        (directory / "job.toml").write_text(JOB)
        (directory / "window").mkdir()
        table = pq.read_table(directory / "data/test.parquet")
        for index in range(self.file_scale * WINDOW_FILE_COUNT):
            rows = table.slice(index * FILE_ROW_COUNT, FILE_ROW_COUNT)
            pq.write_table(rows, directory / f"window/{index}.parquet")
        lines = [f"bank-{index},100,10000" for index in range(scale * MEMBER_COUNT)]
        header = "name,max_fraud_rows,max_legitimate_rows"
        (directory / "roster.csv").write_text("\n".join([header, *lines]))

    def time_enrollment(self) -> None:
        self.time_command("--version")
        self.time_command("init", "unused --replica 127.0.0.1:7400")
        self.time_command("enroll --roster", "roster.csv unused")
        self.time_command("enroll", "unused one-more")
        self.time_command("job check", "job.toml")

    async def time_cluster(self) -> None:
        spec = load_job_spec(self.directory / "job.toml")
        worker_count = compute_worker_count(self.job_scale * MEMBER_COUNT)
        async with run_deployment(
            self.directory, self.directory / "data", spec, worker_count, ["idle"]
        ) as deployment:
            await deployment.wait_until_healthy(0)
            await asyncio.to_thread(self._time_jobs)
            await self._time_stopped_replica(deployment)

    def time_scoring(self) -> None:
        files = "model.safetensors data/test.parquet"
        self.time_command("export --format onnx", "model.safetensors --output model.onnx")
        self.time_command("predict", f"{files} --output scores.parquet")
        self.time_command("predict --explain 3", f"{files} --output scores.parquet")
        self.time_command("evaluate", files)
        self.time_command("compare", f"first.safetensors {files}")
        path = self.directory / "model.safetensors"
        self.time_call("load_model", partial(api.load_model, path))
        model, table = api.load_model(path), pq.read_table(self.directory / "data/test.parquet")
        self.time_call("predict_table", partial(api.predict_table, model, table), 1)
        self.time_call("Predictor()", partial(api.Predictor, model, reason_count=3))
        rows = table.slice(0, 1000 * self.file_scale).to_pylist()
        requests = [pa.Table.from_pylist(rows[start::1000]) for start in range(1000)]
        for name, reason_count in ("score_table", 0), ("score_table, 3 reasons", 3):
            score_table = api.Predictor(model, reason_count=reason_count).score_table
            self.time_call(name, map(score_table, cycle(requests)).__next__, len(requests))

    def _time_jobs(self) -> None:
        self.time_command("job submit --no-wait", f"job.toml {OPERATOR}")
        self.time_command("job cancel", f"1 {OPERATOR}")
        self.time_command("job stage", f"job.toml {OPERATOR}")
        time.sleep(STAGE_AHEAD_SECONDS)
        self.time_command("job submit --no-wait", f"job.toml {OPERATOR}", ", staged")
        with api.Cluster(self.directory / "deployment/operator") as cluster:
            job = cluster.wait_for_job(2)
            self.time_call("Cluster.get_model", partial(cluster.get_model, job.last_version))
            model = cluster.get_model(job.start_version + 1)
        api.save_model(model, self.directory / "first.safetensors")
        self.time_command("promote", f"{job.last_version} --force {OPERATOR}")
        self.time_command("export", f"--output model.safetensors {OPERATOR}")
        for name in "status", "members", "job list", "job status", "job report", "history", "audit":
            self.time_command(name, OPERATOR)
        self.time_command("member --check", "deployment/members/idle --data window")
        self._time_window(model)
        self.time_command("allow", "deployment/members/idle --label takeover")
        self.time_command("revoke", "deployment idle")
        self.time_command("erase", f"--before {time.strftime('%FT%T%z')} {OPERATOR}")

    def _time_window(self, model: api.TrainedModel) -> None:
        config = load_member_config(self.directory / "deployment/members/idle")
        config.data = str(self.directory / "window")
        loader = DataLoader(config)
        self.time_call("member, first reading", loader.prepare_partitions, 1)
        load_rows = partial(loader.load_rows, 1, "label", model.feature_spec, ROW_LIMITS, 0)
        self.time_call("member, joining a job", load_rows)

    async def _time_stopped_replica(self, deployment: LocalDeployment) -> None:
        version = await deployment.get_version()
        await deployment.kill_replica(2)
        await asyncio.to_thread(self.time_command, "verify", "deployment/replicas/2")
        print_time("coordinator, restart", await deployment.measure_restart([2], version))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-scale", type=int, default=1)
    parser.add_argument("--file-scale", type=int, default=1)
    parser.add_argument("--seed", type=int, default=39001)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(Path(directory), arguments.job_scale, arguments.file_scale)
        benchmark.write_inputs(arguments.seed)
        benchmark.time_enrollment()
        uvloop.run(benchmark.time_cluster())
        benchmark.time_scoring()


if __name__ == "__main__":
    main()
