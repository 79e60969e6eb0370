"""Print the results of benchmarks/quality/attack_grid.py as Markdown tables.

    python -m benchmarks.quality.attack_report RESULTS.jsonl [--by-attack] [--any-objective]

A loss is the AUC of a reference run minus that of the attacked run, with the same data, objective
and seed. Each table cell is the median over the seeds, then the worst seed.
"""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import median

from benchmarks.quality.attack_grid import ADAPTED_ATTACKS, STANDARD_ATTACKS

Measure = Callable[[dict], float]
ATTACK_GROUPS = dict.fromkeys(STANDARD_ATTACKS, "standard") | ADAPTED_ATTACKS


class Report:
    def __init__(self, results: list[dict]) -> None:
        self._results = results
        self._by_cell = {self._get_key(result): result for result in results}
        self._data_names = sorted({result["data"] for result in results})

    @staticmethod
    def _get_key(result: dict) -> tuple:
        fields = "data", "objective", "seed", "screening", "hostile_set", "attack"
        return tuple(result[field] for field in fields)

    def create_loss(self, field: str, **reference: str) -> Measure:
        """Return a measure against the run that differs from a result by `reference`."""
        return lambda result: (
            self._by_cell[self._get_key(result | reference)][field] - result[field]
        )

    def print_table(
        self,
        title: str,
        measure: Measure,
        get_row: Callable[[dict], tuple | None],
        select_worst: Callable,
    ) -> None:
        """A row with several attacks shows the worst attack of each seed."""
        rows = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
        for result in self._results:
            if row := get_row(result):
                rows[row][result["data"]][result["seed"]].append(measure(result))
        print(f"\n**{title}**\n\n| | {' | '.join(self._data_names)} |")
        print("|---" * (len(self._data_names) + 1) + "|")
        for row, by_data in sorted(rows.items()):
            cells = [format_cell(by_data[name].values(), select_worst) for name in self._data_names]
            print(f"| {', '.join(row)} | {' | '.join(cells)} |")


def format_cell(values_by_seed: Iterable[list[float]], select_worst: Callable) -> str:
    values = list(map(select_worst, values_by_seed))
    return f"{median(values):.4f} / {select_worst(values):.4f}" if values else ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("results", type=Path)
    parser.add_argument("--by-attack", action="store_true", help="one row per attack")
    parser.add_argument("--any-objective", action="store_true", help="the worst objective per seed")
    arguments = parser.parse_args()
    report = Report(list(map(json.loads, arguments.results.read_text().splitlines())))

    def get_honest_row(result: dict) -> tuple | None:
        is_included = result["hostile_set"] == "none" and result["screening"] == "on"
        return (result["objective"],) if is_included else None

    def get_attack_row(result: dict) -> tuple | None:
        if result["hostile_set"] == "none":
            return None
        attack = result["attack"]
        if result["screening"] == "on" and not arguments.by_attack:
            attack = ATTACK_GROUPS.get(attack, attack)
        objective = "any objective" if arguments.any_objective else result["objective"]
        screening = () if result["screening"] == "on" else (f"screening {result['screening']}",)
        return *screening, result["hostile_set"].partition("-")[0], attack, objective

    def measure_exclusion(result: dict) -> float:
        return max(result["honest_excluded"])

    def measure_rare_patterns(result: dict) -> float:
        return min(result["rare_aucs"], default=math.nan)

    honest = {"screening": "on", "hostile_set": "none", "attack": ""}
    absent = {"screening": "on", "attack": "absent"}
    for title, measure, select_worst in [
        ("AUC", lambda result: result["auc"], min),
        ("recall at 0.1%", lambda result: result["recall"], min),
        ("AUC of the worst rare pattern", measure_rare_patterns, min),
        ("AUC cost of screening", report.create_loss("auc", screening="off"), max),
        ("honest weight excluded", measure_exclusion, max),
    ]:
        report.print_table(f"All honest: {title}", measure, get_honest_row, select_worst)
    for title, measure, select_worst in [
        ("AUC loss against all honest", report.create_loss("auc", **honest), max),
        ("AUC loss against absent", report.create_loss("auc", **absent), max),
        ("AUC loss on honest members' rows", report.create_loss("honest_auc", **absent), max),
        ("recall loss against all honest", report.create_loss("recall", **honest), max),
        ("AUC of the worst rare pattern", measure_rare_patterns, min),
        ("honest weight excluded", measure_exclusion, max),
    ]:
        report.print_table(f"Under attack: {title}", measure, get_attack_row, select_worst)


if __name__ == "__main__":
    main()
