"""Train without central rows, on a table that is drawn from what masked sums could give.

python -m experiments.no_central_rows.compare DATA_DIR WORK_DIR CASE... [--seed N]
"""

import argparse
import contextlib
import sys
import time
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace
from scipy.special import ndtr, ndtri

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data import loading
from fedauc.data.rows import MemberRows
from fedauc.training import engine, trainer
from fedauc.training.boosting import protection
from fedauc.training.boosting import trainer as boosting
from fedauc.training.interface import Validation
from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

RESERVED_SHARE = 0.1
ROW_COUNTS = 10_000, 60_000


def draw_table(source: Path, has_correlations: bool) -> pa.Table:
    """Each class has the members' marginals, and perhaps their Gaussian copula."""
    generator, classes = np.random.default_rng(0), ([], [])
    totals = np.sum(
        [loading.count_member_rows(path, "label") for path in source.glob("members/*")], 0
    )
    for path in sorted(source.glob("members/*")):
        table = pq.read_table(path).drop_columns(["transaction_id", "event_time"])
        labels = table["label"].to_numpy()
        for index, parts in enumerate(classes):
            is_kept = generator.random(len(table)) < 200_000 / totals[index]
            parts.append(table.filter(is_kept & (labels != index)))
    classes = [pa.concat_tables(parts, promote_options="permissive") for parts in classes]
    pooled, sizes, tables = pa.concat_tables(classes), list(map(len, classes)), []
    keys = {}
    for name in pooled.column_names:
        if pa.types.is_string(pooled[name].type):  # Ordered by their ratio of the classes.
            codes = (
                pooled[name].fill_null("").combine_chunks().dictionary_encode().indices.to_numpy()
            )
            counts = [
                np.bincount(part, minlength=codes.max() + 1) for part in np.split(codes, sizes[:1])
            ]
            ratios = (counts[0] / sizes[0] + 1e-3) / (counts[1] / sizes[1] + 1e-3)
            keys[name] = ratios.argsort().argsort()[codes].astype(float)
        else:
            keys[name] = np.nan_to_num(pc.cast(pooled[name], "float64").to_numpy(), nan=-1e30)
    for index, (table, row_count) in enumerate(zip(classes, ROW_COUNTS, strict=True)):
        orders, scores = [], []
        for name in table.column_names:
            values = np.split(keys[name], sizes[:1])[index]
            orders.append(values.argsort())
            _, inverse, counts = np.unique(values, return_inverse=True, return_counts=True)
            scores.append(ndtri((counts.cumsum() - counts / 2) / len(values))[inverse])
        scores = np.array(scores) + 1e-6 * generator.normal(size=np.shape(scores))
        matrix = np.corrcoef(scores) if has_correlations else np.eye(len(scores))
        ranks = ndtr(generator.multivariate_normal(np.zeros(len(matrix)), matrix, row_count)).T
        columns = {
            name: table[name].take(order[(rank * len(table)).astype(int).clip(max=len(table) - 1)])
            for name, order, rank in zip(table.column_names, orders, ranks, strict=True)
        }
        tables.append(pa.table(columns))
    return pa.concat_tables(tables).take(generator.permutation(sum(ROW_COUNTS)))


@contextlib.contextmanager
def distrust_labels():
    """The drawn rows give curvature, bins and correlations, but no gradient and no validation."""
    create, snapshot = trainer.RoundTrainer.__init__, trainer.RoundTrainer.create_snapshot
    weigh = protection.BoostingPlanner.weigh_sources

    def create_trainer(self, plan, model, rows, *arguments):
        create(self, plan, model, rows._replace(step=None, validation=None), *arguments)

    def create_snapshot(self, step):
        validation = Validation(
            auc=0, selected_version=1, is_step_rejected=False, reference_positive_count=0
        )
        return replace(snapshot(self, step), validation=validation)

    def weigh_sources(self, noise):
        self._step_row_counts = np.full(2, 1e-3)
        return weigh(self, noise)

    finish = boosting.finish_ensemble
    with (
        mock.patch.object(trainer.RoundTrainer, "__init__", create_trainer),
        mock.patch.object(trainer.RoundTrainer, "create_snapshot", create_snapshot),
        mock.patch.object(engine, "count_initial_steps", lambda *_: 0),
        mock.patch.object(protection.BoostingPlanner, "weigh_sources", weigh_sources),
        mock.patch.object(protection.BoostingPlanner, "limit_histograms", lambda self, rows, histograms: histograms),
        mock.patch.object(boosting, "finish_ensemble", lambda ensemble, *_: finish(ensemble, None, None)),
        mock.patch.object(boosting.BoostingTrainer, "_loses_recall", lambda *_: False),
    ):  # fmt: skip
        yield


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("source", type=Path)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("cases", nargs="+", help="TABLE:MODE[:ROUNDS[:BOOSTING_ROUNDS]]")
    parser.add_argument("--seed", type=int, default=1)
    arguments, loaded = parser.parse_args(), None
    for case in arguments.cases:
        kind, mode, *rounds = case.split(":")
        directory = arguments.source
        if kind != "central":
            directory = arguments.work_directory / f"{arguments.source.name}-{kind}"
            if not directory.exists():
                table = draw_table(arguments.source, kind == "copula")
                directory.mkdir(parents=True)
                pq.write_table(table, directory / "holdout.parquet")
                (directory / "members").symlink_to(arguments.source / "members")
        if loaded != kind:
            consortium = test = None
            consortium, loaded = load_consortium(directory, TrainingSettings()), kind
            if kind != "central":
                consortium.members = list(map(reserve_rows, consortium.members))
            spec = replace(consortium.spec, report_filter=None)
            test = loading.load_member_rows(
                arguments.source / "test.parquet", spec, "label", (30_000, 400_000), 0
            )
        settings = consortium.create_default_settings(arguments.seed)
        settings = replace(
            settings, **dict(zip(("rounds", "boosting_rounds"), map(int, rounds), strict=False))
        )
        if mode == "unlabelled":
            settings = replace(settings, reference_fraction=0.0)
        if mode.endswith("unscreened"):
            settings = replace(settings, screening=replace(settings.screening, enabled=False))
        model, start, curve = create_spec_model(settings.model, spec), time.process_time(), []
        with distrust_labels() if mode.startswith("distrusted") else contextlib.nullcontext():
            for result in run_rounds(consortium, settings, evaluation_interval=sys.maxsize):
                if result.snapshot.is_final or result.version % 20 == 0:
                    metrics = compute_metrics(
                        *(result.compute_scores(model, rows) for rows in test[:2])
                    )
                    curve.append(
                        f"{result.version}: {metrics.auc:.4f}; {metrics.recall_at_0_1_percent:.3f}"
                    )
        excluded = sum(item.action == "excluded" for item in result.snapshot.findings)
        print(
            arguments.source.name, case, f"seed {arguments.seed}", " | ".join(curve),
            f"| {excluded} excluded, {time.process_time() - start:.0f} CPU s", flush=True,
        )  # fmt: skip


def reserve_rows(rows: MemberRows) -> MemberRows:
    counts = [round(count * (1 - RESERVED_SHARE)) for count in rows.row_counts]
    return MemberRows(rows.positive[: counts[0]], rows.negative[: counts[1]], tuple(counts))


if __name__ == "__main__":
    main()
