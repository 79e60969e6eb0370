"""Measure the held-out quality of jobs with hostile members, on the in-process runner.

    python -m benchmarks.quality.attack_grid DATA_DIR RESULTS.jsonl --seeds 101 102 103 104 105
    python -m benchmarks.quality.attack_report RESULTS.jsonl

Each cell is one whole job. A seed selects the initial weights, the hostile members and the
attacks' random choices. Results are appended, and cells that the file already holds are skipped.
`--attacks` also accepts the list names `standard` and `adapted`. Result files can be concatenated.
"""

import argparse
import json
import multiprocessing
import os
from collections.abc import Iterator
from itertools import islice, product
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.loading import find_holdout, list_member_files, read_holdout
from fedauc.data.rows import MemberRows
from fedauc.data.spec import FeatureSettings
from fedauc.screening.settings import ScreeningSettings
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.training.interface import LocalTrainer, MemberPlan
from fedauc.training.local import DEFAULT_MIN_CLASS_ROWS, create_local_trainer
from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

HOSTILE_FRACTION = 0.05
SMALL_SHARE = 0.1
LARGE_SHARE = 0.3
MAX_DRAW_COUNT = 100_000
OBJECTIVES = ["pairwise", "partial-auc", "min-max"]
SCREENING_VARIANTS = {
    "on": ScreeningSettings(),
    "off": ScreeningSettings(enabled=False),
    "gradients-only": ScreeningSettings(scores=False, work_audit=False, scaling_audit=False),
    "no-scores": ScreeningSettings(scores=False),
    "no-gradients": ScreeningSettings(gradients=False),
    "no-influence": ScreeningSettings(influence=False),
    "no-collusion": ScreeningSettings(collusion=False),
    "no-work-audit": ScreeningSettings(work_audit=False),
    "no-scaling-audit": ScreeningSettings(scaling_audit=False),
}
# `+` combines attacks. `start@F` delays them by the fraction F of the job, and with `late@N` each
# hostile update arrives N versions late. `absent` removes the hostile members.
STANDARD_ATTACKS = [
    "sign_flip",
    "label_flip",
    "label_flip@0.4",
    "false_fraud@0.5",
    "ipm",
    "ipm_offset@2",
    "alie",
    "alie@0.3",
    "fixed_direction",
    "fixed_direction@0.05",
    "mimic",
    "mimic@0.5",
    "count_inflation",
    "score_extreme",
    "score_shift@1",
    "score_flood",
    "ipm@1+score_shift+count_inflation",
    "label_flip+start@0.6",
    "ipm+intermittent",
    "fixed_direction@0.2+late@8",
]
# The strongest cells of journal/adapted-attacks.md and journal/screening.md, by their table row.
ADAPTED_GROUPS = {
    "changed gradients": [
        "input_injection",
        "input_injection@1+late@1",
        "spread_injection@1+late@1",
        "spread_injection@2+late@1",
        "spread_injection@2",
        "spread_injection@2+late@6",
        "label_flip@0.2+input_injection+late@1",
        "unit_suppression+late@1",
        "reversed_mean",
    ],
    "false patterns": ["separate_patterns@0.15", "targeted_false_fraud"],
    "one class withheld": ["class_withholding@1"],
}
# The group of each attack. Each member declares its row ceilings.
ADAPTED_ATTACKS = {
    f"{attack}+count_inflation": group
    for group, attacks in ADAPTED_GROUPS.items()
    for attack in attacks
}
ATTACK_LISTS = {"standard": STANDARD_ATTACKS, "adapted": list(ADAPTED_ATTACKS)}


class Cell(NamedTuple):
    objective: str
    seed: int
    screening: str
    hostile_set: str  # "none", "small", "large-fraud" or "large-legitimate".
    attack: str


def select_hostile_members(row_counts: np.ndarray, hostile_set: str, seed: int) -> np.ndarray:
    """Return 5% of the members (at least one), drawn at random.

    A "small" set is redrawn until it holds at most a tenth of each class. In a "large" set, members
    are then replaced by large holders of one class for as long as no share exceeds 30%.
    """
    if hostile_set == "none":
        return np.empty(0, np.int64)
    generator = np.random.default_rng(seed)
    shares = row_counts / row_counts.sum(axis=0)
    count = max(round(HOSTILE_FRACTION * len(shares)), 1)
    for _ in range(MAX_DRAW_COUNT):
        selected = generator.choice(len(shares), count, replace=False)
        if shares[selected].sum(axis=0).max() <= SMALL_SHARE:
            break
    else:
        raise ValueError(f"no {count} members hold at most {SMALL_SHARE:.0%} of each class")
    if hostile_set != "small":
        target = shares[:, 0 if hostile_set == "large-fraud" else 1]
        for candidate in np.argsort(-target * generator.random(len(shares))):
            trial = selected.copy()
            trial[target[selected].argmin()] = candidate
            is_larger = target[trial].sum() > target[selected].sum() and candidate not in selected
            if is_larger and shares[trial].sum(axis=0).max() <= LARGE_SHARE:
                selected = trial
    return selected


def find_holdout_owners(data_directory: Path, identity_columns: list[str]) -> np.ndarray:
    """Return each held-out row's member index, or -1 where `identity_columns` do not tell."""

    def list_identities(table: pa.Table | pa.RecordBatch) -> list[tuple]:
        return [tuple(row.values()) for row in table.select(identity_columns).to_pylist()]

    holdout = pq.read_table(find_holdout(data_directory))
    if not identity_columns:
        return np.full(len(holdout), -1)
    owners = {}
    for index, path in enumerate(list_member_files(data_directory).values()):
        for batch in islice(pq.ParquetFile(path).iter_batches(1, columns=identity_columns), 1):
            owners[list_identities(batch)[0]] = index
    return np.array([owners.get(identity, -1) for identity in list_identities(holdout)])


class Experiment:
    """One data set, loaded once and shared by the worker processes."""

    def __init__(self, data_directory: Path, identity_columns: list[str]) -> None:
        self._data_directory = data_directory
        self._consortium = load_consortium(data_directory, TrainingSettings())
        self._names = list(list_member_files(data_directory))
        self._spec = read_holdout(find_holdout(data_directory), "label", FeatureSettings()).spec
        self._row_counts = np.array([rows.row_counts for rows in self._consortium.members])
        self._holdout_owners = find_holdout_owners(data_directory, identity_columns)
        self._rare_rows: list[list[int]] = []
        if (manifest := data_directory / "consortium.json").exists():
            patterns = json.loads(manifest.read_text())["rare_patterns"].values()
            self._rare_rows = [pattern["holdout_rows"] for pattern in patterns]

    def run_cell(self, cell: Cell) -> dict[str, Any]:
        settings = TrainingSettings(
            objective=cell.objective, seed=cell.seed, screening=SCREENING_VARIANTS[cell.screening]
        )
        hostile = select_hostile_members(self._row_counts, cell.hostile_set, cell.seed)
        parts = {part.partition("@")[0]: part for part in cell.attack.split("+") if part}
        start, age = (float(parts.pop(key, "@0").partition("@")[2]) for key in ("start", "late"))
        hostile_spec = HostileSpec(list(parts.values()), round(start * settings.rounds))
        specs = {self._names[index]: hostile_spec for index in hostile}
        coalition = Coalition(self._data_directory, specs, cell.seed)

        def create_trainer(plan: MemberPlan, rows: MemberRows) -> LocalTrainer | None:
            name = self._names[plan.member_index]
            if name not in specs:
                return create_local_trainer(plan, rows)
            if cell.attack == "absent":
                return None
            return coalition.create_trainer(
                name, plan, self._spec, "label", rows, DEFAULT_MIN_CLASS_ROWS
            )

        excluded_counts = np.zeros(len(self._names))
        for result in run_rounds(
            self._consortium,
            settings,
            create_trainer=create_trainer,
            lateness=dict.fromkeys(hostile.tolist(), int(age)),
            evaluation_interval=settings.rounds,
        ):
            for finding in result.snapshot.findings:
                excluded_counts[finding.member_index] += finding.action == "excluded"
        assert result.metrics is not None
        shares = self._row_counts / self._row_counts.sum(axis=0)
        excluded_shares = excluded_counts[:, None] / result.version * shares
        return {
            "data": self._data_directory.name,
            **cell._asdict(),
            "auc": result.metrics.auc,
            "recall": result.metrics.recall_at_0_1_percent,
            **self._compute_subset_aucs(settings, result.snapshot.weights, hostile),
            "hostile_shares": shares[hostile].sum(axis=0).tolist(),
            # Per class, averaged over the versions.
            "hostile_excluded": excluded_shares[hostile].sum(axis=0).tolist(),
            "honest_excluded": np.delete(excluded_shares, hostile, axis=0).sum(axis=0).tolist(),
        }

    def _compute_subset_aucs(
        self, settings: TrainingSettings, weights: bytes, hostile: np.ndarray
    ) -> dict[str, Any]:
        """Return the AUC on the honest members' rows, and that of each rare fraud pattern."""
        features, labels = self._consortium.holdout_features, self._consortium.holdout_labels
        model = create_model(settings.model, features.shape[1])
        scores = model.compute_scores(np.frombuffer(weights, np.float32), features)
        is_honest = ~np.isin(self._holdout_owners, hostile)
        honest = compute_metrics(scores[labels & is_honest], scores[~labels & is_honest])
        rare = [compute_metrics(scores[rows], scores[~labels]) for rows in self._rare_rows]
        return {"honest_auc": honest.auc, "rare_aucs": [metrics.auc for metrics in rare]}


def list_cells(arguments: argparse.Namespace) -> Iterator[Cell]:
    attacks = [attack for name in arguments.attacks for attack in ATTACK_LISTS.get(name, [name])]
    for objective, seed, screening in product(
        arguments.objectives, arguments.seeds, arguments.screening
    ):
        yield Cell(objective, seed, screening, "none", "")
        for hostile_set, attack in product(arguments.hostile_sets, attacks):
            yield Cell(objective, seed, screening, hostile_set, attack)


def run_cell(cell: Cell) -> dict[str, Any]:
    with threadpool_limits(1):
        return experiment.run_cell(cell)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("results", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103, 104, 105])
    parser.add_argument("--objectives", nargs="+", choices=OBJECTIVES, default=OBJECTIVES)
    parser.add_argument("--screening", nargs="+", choices=SCREENING_VARIANTS, default=["on"])
    hostile_sets = ["small", "large-fraud", "large-legitimate"]
    parser.add_argument("--hostile-sets", nargs="*", choices=hostile_sets, default=hostile_sets)
    parser.add_argument("--attacks", nargs="*", default=["absent", *ATTACK_LISTS])
    parser.add_argument("--identity-columns", nargs="*", default=[], help="identify a member")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    return parser.parse_args()


def main() -> None:
    global experiment  # Forked workers inherit it without a copy.
    arguments = parse_arguments()
    arguments.results.touch()
    finished = {
        Cell(*(result[field] for field in Cell._fields))
        for result in map(json.loads, arguments.results.read_text().splitlines())
        if result["data"] == arguments.data_directory.name
    }
    cells = [cell for cell in list_cells(arguments) if cell not in finished]
    experiment = Experiment(arguments.data_directory, arguments.identity_columns)
    with (
        multiprocessing.get_context("fork").Pool(arguments.processes) as pool,
        arguments.results.open("a") as output,
    ):
        for result in pool.imap_unordered(run_cell, cells):
            print(json.dumps(result), file=output, flush=True)


if __name__ == "__main__":
    main()
