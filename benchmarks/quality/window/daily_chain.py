"""Compare a chain of daily warm starts with cold starts, on the days after each job's tables.

    python -m benchmarks.quality.window.moving_window card_window DAYS_DIR --scale 0.15
    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.daily_chain DAYS_DIR [--seeds S...]

Each day with a test table gets a row. A chain continues from its newest job that passes the
promotion's comparison. With --attacks, 5% of the members attack in every job, and the cold starts
stay honest. A cluster would start cold after an exclusion, but this chain never does.
"""

import argparse
import json
import multiprocessing
import os
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.quality.attack_cells import HOSTILE_SETS, select_hostile_members
from benchmarks.quality.window.moving_window import LAYOUT_NAME, write_window
from benchmarks.quality.window.version_losses import SEEDS, format_metrics
from fedauc.algorithms.comparison import compare_auc
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from fedauc.rounds.policy.model_comparison import is_difference_acceptable
from fedauc.training.contract.interface import Snapshot
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.ensemble import NETWORK_ALONE, decode_ensemble
from testing.hostile_members import create_hostile_factory
from testing.in_process import Consortium, load_consortium, run_rounds

ID_COLUMN = "transaction_id"

consortium: Consortium  # This and the next are set before the workers fork, to share their memory.
test_rows: tuple[np.ndarray, ...]


class Chain(NamedTuple):
    settings: TrainingSettings
    hostile_members: list[int]
    attacks: list[str]
    promoted: Snapshot | None = None
    metrics: Metrics | None = None  # Of `promoted`, on the day's test table.
    round_counts: tuple[int, ...] = ()  # By job.
    refusal_count: int = 0
    exclusion_count: int = 0  # Of the jobs that ended with an excluded member.


def score_rows(settings: TrainingSettings, snapshot: Snapshot, class_rows) -> list[np.ndarray]:
    network = create_spec_model(settings.model, consortium.spec)
    weights = np.frombuffer(snapshot.weights, np.float32)
    rules = decode_ensemble(snapshot.ensemble) if snapshot.ensemble else NETWORK_ALONE
    return [
        rules.compute_scores(rows, network.compute_scores(weights, rows)) for rows in class_rows
    ]


def run_job(chain: Chain) -> Chain:
    settings, promoted = chain.settings, chain.promoted
    noise_seed = 1000 * settings.seed + len(chain.round_counts)
    factory = create_hostile_factory(
        consortium, chain.hostile_members, chain.attacks, 0, noise_seed
    )
    *_, last = run_rounds(
        consortium,
        settings,
        create_trainer=factory,
        parent=promoted,
        evaluation_interval=sys.maxsize,
    )
    report = consortium.split_holdout(settings)[0]
    rows = report.features[report.labels], report.features[~report.labels]
    scores = [score_rows(settings, item, rows) for item in (promoted, last.snapshot) if item]
    if promoted is None or is_difference_acceptable(compare_auc(*scores)):
        promoted = last.snapshot
    return chain._replace(
        promoted=promoted,
        metrics=compute_metrics(*score_rows(settings, promoted, test_rows)) if test_rows else None,
        round_counts=(*chain.round_counts, last.version),
        refusal_count=chain.refusal_count + (promoted is not last.snapshot),
        exclusion_count=chain.exclusion_count
        + any(finding.action == "excluded" for finding in last.snapshot.findings),
    )


def load_day(directory: Path, test_path: Path, parent_spec=None) -> None:
    global consortium, test_rows
    consortium = load_consortium(
        directory, TrainingSettings(), parent_spec=parent_spec, id_column=ID_COLUMN
    )
    spec, test_rows = msgspec.structs.replace(consortium.spec, report_filter=None), ()
    if test_path.exists():
        row_counts = count_member_rows(test_path, "label")
        test_rows = load_member_rows(test_path, spec, "label", row_counts, 0)[:2]


def run_jobs(chains: list[Chain], process_count: int) -> list[Chain]:
    with multiprocessing.get_context("fork").Pool(min(process_count, len(chains))) as pool:
        return pool.map(run_job, chains, 1)


def start_chains(seeds: list[int], attack: str = "", hostile_set: str = "none") -> list[Chain]:
    row_counts = np.array([rows.row_counts for rows in consortium.members])
    return [
        Chain(
            consortium.create_default_settings(seed),
            select_hostile_members(row_counts, hostile_set, seed).tolist(),
            attack.split("+") if attack else [],
        )
        for seed in seeds
    ]


def print_row(job_index: int, name: str, chains: list[Chain]) -> None:
    cells = [
        format_metrics([chain.metrics for chain in chains]),
        max(max(chain.round_counts[1:] or chain.round_counts) for chain in chains),
        max(chain.promoted.rule_count or 0 for chain in chains),
        sum(chain.refusal_count for chain in chains),
        sum(chain.exclusion_count for chain in chains),
    ]
    print(f"| {job_index} | {name} | {' | '.join(map(str, cells))} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("days_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=list(SEEDS))
    parser.add_argument("--attacks", nargs="+", default=[""], help="`+` combines attacks.")
    parser.add_argument("--hostile-set", choices=HOSTILE_SETS, default="small-fraud")
    parser.add_argument("--jobs", type=int, help="The default is all days.")
    parser.add_argument("--cold-interval", type=int, default=10, help="In jobs.")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    source, seeds, attacks = arguments.days_directory, arguments.seeds, arguments.attacks
    job_count = arguments.jobs or json.loads((source / LAYOUT_NAME).read_text())["job_count"]
    print(
        "| Job | Start | AUC: median (worst) | Recall at 0.1% | Most rounds | Most rules "
        "| Refused jobs | Jobs with an exclusion |\n" + "|---" * 8 + "|"
    )
    chains, spec = [], None
    with tempfile.TemporaryDirectory() as directory:
        for job_index in range(job_count):
            write_window(source, Path(directory), job_index)
            load_day(Path(directory), test_path := source / f"test_{job_index}.parquet", spec)
            spec = consortium.spec
            for attack in attacks * (not job_index):
                chains += start_chains(seeds, attack, arguments.hostile_set if attack else "none")
            chains = run_jobs(chains, arguments.processes)
            for index, attack in enumerate(attacks if test_rows else ()):
                print_row(job_index, f"Chain {attack}", chains[index * len(seeds) :][: len(seeds)])
            if test_rows and job_index and job_index % arguments.cold_interval == 0:
                load_day(Path(directory), test_path)
                print_row(job_index, "Cold", run_jobs(start_chains(seeds), arguments.processes))


if __name__ == "__main__":
    main()
