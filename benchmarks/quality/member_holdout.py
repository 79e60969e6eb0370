"""Measure a job with `holdout_source = "members"` against a central table, and under attack.

    python -m benchmarks.quality.member_holdout DATA_DIR CASE... [--seed N]

A case is `central`, `honest`, or `HOSTILE_SET:ATTACK` as in attack_cells.py. It runs in process, on
the production profile and drawn table. Hostile members attack the training, but not the profile.
"""

import argparse
import asyncio
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.attack_cells import select_hostile_members
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.network import list_continuous_inputs
from fedauc.client.member_holdout import draw_holdout
from fedauc.client.submission import read_job_holdout
from fedauc.data import loading
from fedauc.evaluation.counts import compute_sample_steps
from fedauc.evaluation.profile import Profile, ProfileTask, merge_summaries, round_counts
from fedauc.member.profile import profile_rows
from fedauc.protocol.job import JobSpec
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.training.engine import TrainingEngine
from fedauc.training.interface import TrainingPlan
from fedauc.training.settings import TrainingSettings
from testing.hostile_members import create_hostile_factory
from testing.in_process import Consortium, load_consortium, run_rounds

ID_COLUMN = "transaction_id"
TEST_ROW_LIMITS = 30_000, 1_000_000


async def load_drawn_consortium(directory: Path, spec: JobSpec) -> Consortium:
    paths = list(loading.list_member_files(directory).values())

    async def run_profile(spec: JobSpec, task: ProfileTask) -> Profile:
        sums, totals, reports = np.zeros((2, *task.shape), np.int64), np.zeros(2, np.int64), []
        with TemporaryDirectory() as state:
            config: Any = SimpleNamespace(
                state_directory=Path(state), csv=spec.csv, min_class_rows=1
            )
            for path in paths:
                update, _, summaries = profile_rows(config, str(path), task, None)
                steps = compute_sample_steps(np.array(update.row_counts))[:, None]
                sums += (steps * update.gradients.view(np.int32)).reshape(sums.shape)
                totals += update.row_counts
                reports.append((sum(update.row_counts), summaries))
        counts = round_counts(sums, spec.min_sum_rows).tobytes()
        return Profile(merge_summaries(reports), counts, tuple(totals.tolist()))

    async with draw_holdout(spec, run_profile) as drawn:
        holdout = read_job_holdout(drawn, None)
    features = replace(holdout.spec, report_filter=None)
    ceilings = [compute_row_ceilings(loading.count_member_rows(path, "label")) for path in paths]
    plan = TrainingPlan(spec.get_training_settings(), features.input_width, 0, [*ceilings], b"")
    engine = TrainingEngine()
    members = [
        loading.load_member_rows(
            path, features, "label", engine.create_member_plan(plan, index).row_limits, index
        )
        for index, path in enumerate(paths)
    ]
    inputs = list_continuous_inputs(features), features.list_lookup_inputs()
    table = holdout.features, holdout.labels, holdout.row_hashes
    return Consortium(members, *table, *inputs, spec=features, has_drawn_rows=True)


def run_case(consortium: Consortium, settings: TrainingSettings, test: Path, case: str) -> str:
    assert consortium.spec
    hostile_set, _, attack = case.partition(":")
    counts = np.array([rows.row_counts for rows in consortium.members])
    hostile = select_hostile_members(counts, hostile_set if attack else "none", settings.seed)
    attacks = attack.split("+") if attack else []
    factory = create_hostile_factory(consortium, hostile.tolist(), attacks, seed=settings.seed)
    features = replace(consortium.spec, report_filter=None, member_rule=None)
    rows = loading.load_member_rows(test, features, "label", TEST_ROW_LIMITS, 0)[:2]
    model, start, points = create_spec_model(settings.model, features), time.process_time(), []
    for result in run_rounds(
        consortium, settings, create_trainer=factory, evaluation_interval=sys.maxsize
    ):
        if result.snapshot.is_final or (result.increments and not points):
            metrics = compute_metrics(*(result.compute_scores(model, item) for item in rows))
            points.append(
                f"version {result.version}: {metrics.auc:.4f}; {metrics.recall_at_0_1_percent:.3f}"
            )
    excluded = {item.member_index for item in result.snapshot.findings if item.action == "excluded"}
    return (
        f"{', '.join(points)}, {len(excluded - set(hostile))} honest members excluded, "
        f"{time.process_time() - start:.0f} CPU s"
    )


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--boosting-rounds", type=int)
    arguments, drawn = parser.parse_args(), None
    directory = arguments.directory
    keys = {key: getattr(arguments, key) for key in ("seed", "rounds", "boosting_rounds")}
    spec = JobSpec(holdout_source="members", id_column=ID_COLUMN, **keys)
    for case in arguments.cases:
        if case == "central":
            consortium = load_consortium(directory, settings := TrainingSettings(**keys))
        else:
            consortium = drawn = drawn or asyncio.run(load_drawn_consortium(directory, spec))
            settings = spec.get_training_settings()
        text = run_case(consortium, settings, directory / "test.parquet", case)
        print(f"{directory.name} {case} seed {arguments.seed}: {text}", flush=True)


if __name__ == "__main__":
    main()
