"""Print the results of benchmarks/quality/attack_grid.py as Markdown tables.

    python -m benchmarks.quality.attack_report RESULTS.jsonl [--by attack objective]

A loss is a baseline's value minus the attacked run's, with the same data, objective, seed and
condition; a baseline always has screening on. Each table cell is the median over the seeds of each
seed's worst run, then the worst run, and the count of runs.
"""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from statistics import fmean, median

from benchmarks.quality.attack_cells import Cell
from benchmarks.target import HOSTILE_MARGIN, find_target_index

Measure = Callable[[dict], float]
HONEST = {"hostile_set": "none", "attack": ""}


class Report:
    def __init__(self, results: list[dict], row_fields: list[str]) -> None:
        self._results = {Cell(*map(result.get, Cell._fields)): result for result in results}
        self._data_names = sorted({result["data"] for result in results})
        self._row_fields = row_fields

    def get_baseline(self, result: dict, **changes: str) -> dict:
        parts = [part for part in result["condition"].split("+") if not part.startswith("no-")]
        baseline = result | {"condition": "+".join(parts) or "default"} | changes
        return self._results[Cell(*map(baseline.get, Cell._fields))]

    def create_loss(self, **changes: str) -> Measure:
        return lambda result: self.get_baseline(result, **changes)["auc"] - result["auc"]

    def measure_recall_loss(self, result: dict) -> float:
        return 1 - result["recall"] / self.get_baseline(result, **HONEST)["recall"]

    def measure_round_ratio(self, result: dict) -> float:
        """Compare the rounds until the AUC stays within `HOSTILE_MARGIN` of the run's own end."""
        changes = {"attack": "absent"} if result["hostile_set"].startswith("large") else HONEST
        baseline = self.get_baseline(result, **changes)
        target = min(result["auc"], baseline["auc"]) - HOSTILE_MARGIN
        return count_target_rounds(result, target) / count_target_rounds(baseline, target)

    def measure_coordinate_ratio(self, result: dict) -> float:
        runs = result, self.get_baseline(result, attack="absent")
        attacked, absent = (fmean(run["rounds"]["gradient_length"]) for run in runs)
        return attacked / absent

    def print_table(self, title: str, measure: Measure, select_worst: Callable = max) -> None:
        rows = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
        for cell, result in self._results.items():
            row = cell.condition, cell.hostile_set.split("-")[0], *map(result.get, self._row_fields)
            with suppress(KeyError):  # The baseline was not run.
                value = measure(result)
                rows[", ".join(filter(None, row))][cell.data][cell.seed].append(value)
        print(f"\n**{title}**\n\n| | {' | '.join(self._data_names)} |")
        print("|---" * (len(self._data_names) + 1) + "|")
        for row, by_data in sorted(rows.items()):
            cells = [format_cell([*by_data[n].values()], select_worst) for n in self._data_names]
            print(f"| {row} | {' | '.join(cells)} |")


def measure_named_share(result: dict) -> float:
    return sum(version <= 5 for version in result["named_hostile"]) / (result["hostile_count"] or 1)


def count_target_rounds(result: dict, target_auc: float) -> float:
    evaluated = [pair for pair in enumerate(result["rounds"]["auc"], 1) if pair[1] is not None]
    index = find_target_index([auc for _, auc in evaluated], target_auc)
    return math.inf if index is None else evaluated[index][0]


def format_cell(values_by_seed: list[list[float]], select_worst: Callable) -> str:
    values, count = list(map(select_worst, values_by_seed)), sum(map(len, values_by_seed))
    return f"{median(values):.4f} / {select_worst(values):.4f} ({count})" if values else ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("results", type=Path)
    parser.add_argument("--by", nargs="*", choices=["attack", "objective"], default=[])
    arguments = parser.parse_args()
    results = list(map(json.loads, arguments.results.read_text().splitlines()))
    report = Report(results, arguments.by)
    for table in [
        ("AUC", lambda result: result["auc"], min),
        ("AUC loss against all honest", report.create_loss(**HONEST)),
        ("AUC loss against absent", report.create_loss(attack="absent")),
        ("AUC loss against the default condition", report.create_loss(condition="default")),
        ("Share of the recall at 0.1% that is lost", report.measure_recall_loss),
        ("Rounds relative to the baseline", report.measure_round_ratio),
        ("AUC of the worst rare pattern", lambda r: min(r["rare_aucs"], default=math.nan), min),
        ("Honest weight removed", lambda result: 1 - fmean(result["rounds"]["honest_weight"])),
        ("Honest members that are named", lambda result: len(result["named_honest"])),
        ("Share of the hostile members named within five rounds", measure_named_share, min),
        ("Uploaded coordinates relative to absent", report.measure_coordinate_ratio),
    ]:
        report.print_table(*table)
    for title, has_attack in ("without", False), ("with", True):
        jobs = [item for item in results if (item["attack"] not in ("", "absent")) == has_attack]
        count = sum(bool(item["named_honest"]) for item in jobs)
        print(f"\n{count} of {len(jobs)} jobs {title} an attack name an honest member.")


if __name__ == "__main__":
    main()
