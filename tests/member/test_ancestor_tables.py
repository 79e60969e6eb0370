"""A file does not count if the held-out table of an ancestor had its rows."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.data.features import reference_filters
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.rounds.leader.evaluation_submission import _create_reference_filters
from tests.member.evaluating_bank import EvaluatingBank, create_model, create_task, draw_day

WINDOW_DAY_COUNT, JOB_COUNT = 3, 9


def fit_spec(directory, days, id_column, ignore=()):
    pq.write_table(pa.concat_tables(days), path := directory / "table.parquet")
    settings = FeatureSettings(ignore=(*ignore, *["id"] * (not id_column)))
    return read_holdout(path, "label", settings, id_column=id_column).spec


def create_filters(specs):
    """`specs` are those of a version's job and its ancestors, from the newest."""
    jobs = [SimpleNamespace(feature_spec=spec) for spec in specs]
    steps = _create_reference_filters(SimpleNamespace(read_description=lambda job: job), jobs)
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return stop.value


@pytest.mark.parametrize("id_column", ["id", None])
@pytest.mark.parametrize("seed", range(2))
def test_only_files_that_no_ancestors_table_had_count(tmp_path, id_column, seed):
    """The tables slide, and differ in their columns. The version has dropped `country`."""
    generator, bank = np.random.default_rng(seed + 1), EvaluatingBank(tmp_path)
    days = [draw_day(generator, 400, 100) for _ in range(JOB_COUNT + WINDOW_DAY_COUNT + 1)]
    model = create_model(tmp_path, id_column, ignore=("country",))
    specs = [model.feature_spec]
    for index in range(JOB_COUNT):
        ignore = [(), ("country",), ("channel",)][generator.choice(3, p=[0.6, 0.2, 0.2])]
        specs.append(fit_spec(tmp_path, days[index:][:WINDOW_DAY_COUNT], id_column, ignore))
    bank.write_file("trained.parquet", draw_day(generator))
    bank.join_job(model)
    for index, day in enumerate(days):
        bank.write_file(f"{index}.{generator.choice(['csv', 'parquet'])}", day)
    task = replace(create_task(model, [1]), reference_filters=create_filters(specs))
    assert bank.evaluate_task(task).update.row_counts == (200, 600)


def test_sliding_tables_share_filters_of_unchanged_strength(tmp_path, monkeypatch):
    generator = np.random.default_rng(1)
    days = [draw_day(generator, 400, 100) for _ in range(JOB_COUNT + WINDOW_DAY_COUNT)]
    specs = [fit_spec(tmp_path, days[i:][:WINDOW_DAY_COUNT], "id") for i in range(JOB_COUNT)]
    filters = create_filters(specs)
    assert 1 < len(filters) <= JOB_COUNT / 2
    assert all(0.06 < item.hash_filter.compute_false_match_rate() < 0.15 for item in filters)
    assert create_filters(specs[:1] * 50) == create_filters(specs[:1])
    monkeypatch.setattr(reference_filters, "MAX_TOTAL_HASH_COUNT", 1)
    assert create_filters(specs) == create_filters(specs[:1])
