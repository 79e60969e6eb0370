"""Compare fedauc with federated XGBoost: the time until the test AUC stays at a common target.

    pip install --no-deps xgboost==3.2.0
    fedauc synth DATA_DIR --preset card_window --members 32
    unshare -n sh -c 'ip link set lo up && python -m benchmarks.peers.federated_xgboost DATA_DIR'

XGBoost's server listens on every interface, so this refuses to run beside any but loopback.

The systems run alternately, on the same members' files and reference rows, with the same round trip
between members and the server. The target is the lower of their final AUCs, less 0.002. XGBoost
runs without TLS, masks or replicas, and its clock starts after the files are read and encoded.
"""

import argparse
import asyncio
import multiprocessing
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection, wait
from multiprocessing.synchronize import Barrier
from pathlib import Path
from tempfile import NamedTemporaryFile

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.window.lightgbm_reference import NON_FEATURE_COLUMNS, read_reference_rows
from benchmarks.speed.time_to_target import open_run, print_runs
from benchmarks.speed.window_target import measure_model, restart_cluster
from benchmarks.target import HONEST_MARGIN, find_target_index
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.partitions.loading import list_member_files
from fedauc.data.synthetic.writing import TEST_TABLE_NAME
from fedauc.simulation.network.peer_network import PeerNetwork
from fedauc.simulation.report import read_report
from fedauc.simulation.run_directory import REPORT_FILE

SERVER_PORT = 19091  # The namespace has no other listener.

Curve = list[tuple[float, float]]  # The seconds since the start, and the test AUC.


class MatrixEncoder:
    """A text column keeps its most frequent reference values. Any other value is missing."""

    def __init__(self, reference: pa.Table, max_category_count: int) -> None:
        self._columns = [name for name in reference.column_names if name not in NON_FEATURE_COLUMNS]
        self._categories = {}
        for name in self._columns:
            if not pa.types.is_primitive(reference[name].type):
                counts = reference[name].cast(pa.string()).drop_null().value_counts()
                values = counts.sort("descending", by="counts").field("values")
                self._categories[name] = values[:max_category_count]
        self.feature_types = ["c" if name in self._categories else "q" for name in self._columns]

    def encode_table(self, table: pa.Table) -> np.ndarray:
        columns = [
            pc.index_in(table[name].cast(pa.string()), self._categories[name])
            if name in self._categories
            else table[name]
            for name in self._columns
        ]
        return np.column_stack([item.cast(pa.float32(), safe=False).to_numpy() for item in columns])


def run_server(member_count: int) -> None:
    from xgboost.federated import run_federated_server

    run_federated_server(member_count, SERVER_PORT)


def run_proxy(round_trip_ms: float, connection: Connection) -> None:
    async def serve_connections() -> None:
        network = PeerNetwork([SERVER_PORT] * 2, round_trip_ms / 1000)
        connection.send(await network.open_proxy(0, 1))
        await asyncio.Event().wait()

    asyncio.run(serve_connections())


def run_worker(
    rank: int,
    port: int,
    tables: list[Path | pa.Table],
    encoder: MatrixEncoder,
    barrier: Barrier,
    connection: Connection,
    arguments: argparse.Namespace,
    seed: int,
) -> None:
    """Rank 0 sends the model, and the time at which each tree was complete."""
    import xgboost

    parts = [pq.read_table(item) if isinstance(item, Path) else item for item in tables]
    rows = np.vstack(list(map(encoder.encode_table, parts)))
    labels, seconds = np.concatenate([part["label"].to_numpy() for part in parts]), []
    parameters = {
        "objective": "binary:logistic",
        "tree_method": "hist",
        "max_depth": arguments.depth,
        "max_bin": arguments.bins,
        "eta": arguments.eta,
        "colsample_bytree": arguments.column_share,
        "min_child_weight": 10,
        "lambda": 50,
        "nthread": arguments.threads,
        "seed": seed,
    }

    class TreeTimer(xgboost.callback.TrainingCallback):
        def after_iteration(self, *_: object) -> bool:
            seconds.append(time.monotonic() - start_time)
            return False

    barrier.wait()
    with xgboost.collective.CommunicatorContext(
        dmlc_communicator="federated",
        federated_server_address=f"127.0.0.1:{port}",
        federated_world_size=barrier.parties,
        federated_rank=rank,
    ):
        start_time = time.monotonic()
        matrix = xgboost.DMatrix(
            rows,
            labels,
            feature_types=encoder.feature_types,
            enable_categorical=True,
            nthread=arguments.threads,
        )
        booster = xgboost.train(parameters, matrix, arguments.trees, callbacks=[TreeTimer()])
    if rank == 0:
        connection.send((booster, seconds))


def measure_xgboost(arguments: argparse.Namespace, seed: int) -> Curve:
    reference = read_reference_rows(arguments.data_directory)[0]
    encoder = MatrixEncoder(reference, arguments.categories)
    paths = list(list_member_files(arguments.data_directory).values())
    paths.sort(key=lambda path: pq.read_metadata(path).num_rows)  # The smallest gets `reference`.
    context = multiprocessing.get_context("spawn")
    (receiver, sender), barrier = context.Pipe(duplex=False), context.Barrier(len(paths))
    processes = []

    def start_process(target: object, *values: object) -> None:
        processes.append(context.Process(target=target, args=values, daemon=True))
        processes[-1].start()

    def receive_result() -> object:
        """A worker exits with 0 when it has finished. Any other exit would stall the others."""
        while not receiver.poll():
            if any(process.exitcode for process in processes):
                sys.exit("an XGBoost process failed")
            wait([receiver], timeout=1)
        return receiver.recv()

    try:
        start_process(run_server, len(paths))
        start_process(run_proxy, arguments.round_trip_ms, sender)
        # Each collective call waits for all ranks, so delaying one delays them all. That keeps the
        # proxy's throughput out of the result.
        ports = [receive_result(), *[SERVER_PORT] * (len(paths) - 1)]
        for rank, (path, port) in enumerate(zip(paths, ports, strict=True)):
            tables = [path] if rank else [path, reference]
            start_process(run_worker, rank, port, tables, encoder, barrier, sender, arguments, seed)
        booster, seconds = receive_result()
    finally:
        for process in processes:
            process.kill()
            process.join()

    test = pq.read_table(arguments.data_directory / TEST_TABLE_NAME)
    rows, is_fraud = encoder.encode_table(test), test["label"].to_numpy() == 1
    booster.set_param({"nthread": 0})
    curve, scores = [], np.zeros(len(rows))
    for start in range(0, arguments.trees, arguments.stride):
        end = min(start + arguments.stride, arguments.trees)
        # Each part includes the intercept again, which changes no rank.
        scores += booster.inplace_predict(rows, iteration_range=(start, end), predict_type="margin")
        curve.append((seconds[end - 1], compute_metrics(scores[is_fraud], scores[~is_fraud]).auc))
    return curve


def measure_fedauc(arguments: argparse.Namespace, seed: int, options: list[str]) -> Curve:
    test_path = arguments.data_directory / TEST_TABLE_NAME
    with NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(f"round_trip_ms = {arguments.round_trip_ms}\n")
        scenario.write(f"replica_round_trip_ms = {arguments.replica_round_trip_ms}\n")
        scenario.flush()
        options = ["--seed", str(seed), "--no-audit", "--scenario", scenario.name, *options]
        with (
            open_run(arguments.data_directory, options) as run_directory,
            restart_cluster(run_directory) as cluster,
            ThreadPoolExecutor(4) as executor,
        ):
            versions = read_report(run_directory / REPORT_FILE).versions[:: -arguments.stride][::-1]
            models = [cluster.get_model(version.version) for version in versions]
            aucs = executor.map(lambda model: measure_model(model, test_path).auc, models)
            return [(version.seconds, auc) for version, auc in zip(versions, aucs, strict=True)]


def compare_curves(curves: dict[str, Curve]) -> dict[str, float | None]:
    target_auc = min(curve[-1][1] for curve in curves.values()) - HONEST_MARGIN
    result = {"target_auc": target_auc}
    for name, curve in curves.items():
        index = find_target_index([auc for _, auc in curve], target_auc)
        result[f"{name}_seconds_to_target"] = curve[index][0]
        result[f"{name}_seconds"], result[f"{name}_final_auc"] = curve[-1]
    ratio = result["fedauc_seconds_to_target"] / result["xgboost_seconds_to_target"]
    return {**result, "time_ratio": ratio}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Other options, such as --job, go to `fedauc simulate`.",
        allow_abbrev=False,
    )
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one run each")
    parser.add_argument("--round-trip-ms", type=float, default=55)
    parser.add_argument("--replica-round-trip-ms", type=float, default=2)
    parser.add_argument("--stride", type=int, default=5, help="score every n-th version or tree")
    group = parser.add_argument_group("XGBoost")
    group.add_argument("--trees", type=int, default=600)
    group.add_argument("--depth", type=int, default=6)
    group.add_argument("--bins", type=int, default=32)
    group.add_argument("--eta", type=float, default=0.3)
    group.add_argument("--column-share", type=float, default=1.0)
    group.add_argument("--categories", type=int, default=64, help="the limit per text column")
    group.add_argument("--threads", type=int, default=1, help="per member")
    arguments, simulate_options = parser.parse_known_args()
    if (interfaces := [name for _, name in socket.if_nameindex()]) != ["lo"]:
        sys.exit(f"XGBoost would listen on {interfaces}; run this under `unshare -n`, as in --help")
    runs = []
    for seed in arguments.seeds:
        curves = {
            "xgboost": measure_xgboost(arguments, seed),
            "fedauc": measure_fedauc(arguments, seed, simulate_options),
        }
        runs.append({"seed": seed, **compare_curves(curves)})
    print_runs(runs)


if __name__ == "__main__":
    main()
