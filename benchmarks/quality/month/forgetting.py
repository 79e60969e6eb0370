"""Measures what warm starts keep, learn and forget on the month data, with the in-process runner.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.month.forgetting [--data-seed 0]

- `learned`: day 38, from a parent of day 32, which has no row of the new pattern.
- `present`, `absent`: day 39, from that model, with and without the pattern's main holder.
- `poisoned`: an unscreened cold start on day 38, in which one bank labels the rows with the highest
  values of one input as fraud. `revoked N` is the Nth warm start after it, without that bank.

Each line has the results on the next day. `false_pattern_auc` ranks the legitimate rows with such
values against all legitimate rows.
"""

import argparse
import multiprocessing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pandas as pd

from benchmarks.quality.month.generate import DaySettings, write_day
from benchmarks.quality.month.metrics import measure_scores
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import read_holdout
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium, load_consortium, run_rounds

HOLDER_INDEX, HOSTILE_INDEX = 2, 3  # bank-03 and bank-04.
FALSE_ROW_COUNT, FALSE_PATTERN_COLUMN = 200, "days_since_03"
days: dict[int, tuple[Path, Consortium]] = {}  # Filled before the workers fork.


def poison_member(consortium: Consortium) -> tuple[Consortium, int, float]:
    """Also return the false pattern's input index, and its lowest value."""
    features = consortium.spec.features
    column_index = [feature.column for feature in features].index(FALSE_PATTERN_COLUMN)
    input_index = sum(feature.width for feature in features[:column_index])
    members = list(consortium.members)
    positive, negative, row_counts = members[HOSTILE_INDEX]
    threshold = np.quantile(negative[:, input_index], 0.99)
    is_false = negative[:, input_index] >= threshold
    positive = np.concatenate([positive, negative[is_false][:FALSE_ROW_COUNT]])
    members[HOSTILE_INDEX] = MemberRows(
        positive, negative[~is_false], (len(positive), row_counts[1])
    )
    return replace(consortium, members=members), input_index, threshold


def measure_seed(seed: int) -> list[dict]:
    results = []
    poisoned, input_index, threshold = poison_member(days[38][1])

    def run_job(
        case: str,
        day: int,
        parent: tuple[FeatureSpec, bytes] | None = None,
        absent_indexes: tuple[int, ...] = (),
    ) -> tuple[FeatureSpec, bytes]:
        test_path, consortium = days[day]
        spec, is_poisoned = consortium.spec, case == "poisoned"
        settings = TrainingSettings(seed=seed, screening=ScreeningSettings(enabled=not is_poisoned))
        *_, final = run_rounds(
            poisoned if is_poisoned else consortium,
            settings,
            initial_weights=parent and parent[1],
            outages=dict.fromkeys(absent_indexes, range(settings.get_round_limit())),
            evaluation_interval=settings.get_round_limit(),
        )
        test = read_holdout(test_path, "label", FeatureSettings(), spec)
        scores = final.compute_scores(create_spec_model(settings.model, spec), test.features)
        results.append({"case": case, "rounds": final.version} | measure_scores(test_path, scores))
        if day == 38:
            is_false = ~test.labels & (test.features[:, input_index] >= threshold)
            metrics = compute_metrics(scores[is_false], scores[~test.labels])
            results[-1]["false_pattern_auc"] = metrics.auc
        return spec, final.snapshot.weights

    run_job("cold", 38)
    model = run_job("learned", 38, run_job("parent", 32))
    run_job("present", 39, model)
    run_job("absent", 39, model, (HOLDER_INDEX,))
    model = run_job("poisoned", 38)
    for index in range(3):
        model = run_job(f"revoked {index + 1}", 38, model, (HOSTILE_INDEX,))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(301, 306))
    arguments, spec = parser.parse_args(), None
    with TemporaryDirectory() as directory:
        for day in (32, 38, 39):
            write_day(DaySettings(Path(directory), day, arguments.data_seed, has_incidents=False))
            consortium = load_consortium(directory, TrainingSettings(), parent_spec=spec)
            test_path = Path(directory, "test.parquet").rename(Path(directory, f"{day}.parquet"))
            days[day], spec = (test_path, consortium), consortium.spec
        with multiprocessing.get_context("fork").Pool(len(arguments.seeds)) as pool:
            table = pd.concat(map(pd.DataFrame, pool.map(measure_seed, arguments.seeds)))
    groups = table.drop(columns="banks").groupby("case", sort=False)
    print(groups.agg(["median", "min", "max"]).round(4).to_string())


if __name__ == "__main__":
    main()
