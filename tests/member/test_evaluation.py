"""A member's counts in an evaluation, against scikit-learn and against its training rules."""

import tracemalloc

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from sklearn.metrics import recall_score, roc_auc_score

from fedauc.api import predict_table
from fedauc.data.encoding.row_ids import select_distinct_rows
from fedauc.data.errors import DataError
from fedauc.deployment.config import JobMinimums
from fedauc.evaluation.counts import ScoredRows
from fedauc.evaluation.disclosure import select_opened_counts
from fedauc.evaluation.figures import add_weighted_recalls, compute_figures
from fedauc.member import row_store
from fedauc.member.row_store import RowStore
from fedauc.member.trained_rows import UnknownRowsError
from fedauc.rounds.leader.evaluation_submission import (
    INHERITED_KEYS,
    _list_ancestry,
    _list_trained_job_ids,
)
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from fedauc.training.member.evaluation import count_row_parts, count_rows
from testing.count_sums import get_counts, sum_counts
from testing.window_bank import replace_column
from tests.member.evaluating_bank import (
    CHANNELS,
    EvaluatingBank,
    JobHistory,
    clear_ids,
    create_model,
    create_task,
    draw_day,
)

MEMBER_COUNT, WINDOW_DAY_COUNT = 3, 3
OPTIONS = {"segment_column": "channel", "segment_values": (*CHANNELS,), "weight_column": "amount"}


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    """Pairs of a cold start's model, and of one whose warm start has added a category."""
    directory = tmp_path_factory.mktemp("models")
    return [
        [
            create_model(directory, id_column, channels=channels, ranges={"amount": (0, 1e9)})
            for channels in (CHANNELS, [*CHANNELS, "branch"])
        ]
        for id_column in ("id", None)
    ]


class ExportingBank(EvaluatingBank):
    """Exports daily files, or its whole window under one name or under a new name each day."""

    def __init__(self, directory, generator):
        super().__init__(directory)
        self.generator, self.days, self.layout = generator, [], generator.integers(3)
        self.days_by_job, self.lost_job_id = {}, 0

    def list_window(self):
        return set(range(len(self.days))[-WINDOW_DAY_COUNT:])

    def export_day(self):
        generator = self.generator
        table = draw_day(generator, generator.integers(300, 500), generator.integers(40, 80))
        rows, fraud_rows = np.arange(len(table)), np.flatnonzero(table["label"].to_numpy())
        rows[fraud_rows[:15]] = fraud_rows[15:30]
        table = replace_column(table.take(rows), "id", table["id"])
        self.days.append(clear_ids(table) if generator.integers(2) else table)
        tables = {f"{day}.parquet": self.days[day] for day in self.list_window()}
        if self.layout:
            table = pa.concat_tables(tables.values())
            name = f"{len(self.days) * (self.layout - 1)}.{generator.choice(['csv', 'parquet'])}"
            tables = {name: table.take(generator.permutation(len(table)))}
        for path in self.directory.glob("data/*"):
            path.unlink()
        for name, table in tables.items():
            self.write_file(name, table)


def assert_figures_are_those_of(table, model, layout, updates, generator):
    sums = sum_counts(layout, updates, [None] * len(updates), generator).sums
    is_opened = select_opened_counts(layout, sums, 1)
    overall = add_weighted_recalls(compute_figures(layout, sums.histograms), sums, is_opened)
    labels, scores = table["label"].to_numpy(), predict_table(model, table)
    cases = [(overall, np.ones_like(labels))] + [
        (compute_figures(layout, sums.segments[:, index]), table["channel"].to_numpy() == value)
        for index, value in enumerate(CHANNELS)
    ]
    for figures, rows in cases:
        counts = figures.fraud_row_count, figures.legitimate_row_count
        assert counts == (labels[rows].sum(), (~labels[rows]).sum())
        expected = roc_auc_score(labels[rows], scores[rows])
        assert figures.auc == pytest.approx(expected, abs=figures.max_auc_error + 1e-12)
        for item in figures.thresholds:
            is_alert = scores[rows] > np.float32(item.score)
            assert item.recall == is_alert[labels[rows]].mean()
            assert item.false_positive_rate == is_alert[~labels[rows]].mean()
    for item in overall.thresholds:
        is_alert, weights = scores > np.float32(item.score), table["amount"].to_numpy()
        expected = recall_score(labels, is_alert, sample_weight=weights)
        assert item.weighted_recall == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize("seed", range(8))
def test_random_history_gives_the_figures_of_the_untrained_rows(tmp_path, models, seed):
    """Jobs start cold, warm, or warm from an old version. Members miss jobs and lose their keys."""
    generator, history = np.random.default_rng(seed), JobHistory(MEMBER_COUNT)
    banks = [ExportingBank(tmp_path / str(index), generator) for index in range(MEMBER_COUNT)]
    kinds, parents, checked_count = {}, {}, 0
    for bank in banks:
        bank.export_day()
    for job_id in range(1, 7):
        parents[job_id] = parent_id = generator.choice([0, job_id - 1, generator.integers(job_id)])
        kinds[job_id] = kinds[parent_id] if parent_id else generator.integers(2)
        events = generator.choice(["train", "miss", "revoke"], MEMBER_COUNT, p=[0.7, 0.15, 0.15])
        indexes = (
            np.flatnonzero(mask).tolist() for mask in (events != "revoke", events == "train")
        )
        job = history.add_job(2 * parent_id, *indexes)
        for bank, event in zip(banks, events, strict=True):
            bank.spec = (model := models[kinds[job_id]][bool(parent_id)]).feature_spec
            if event == "train":
                bank.join_job(model, job_id, job.start_version)
                bank.days_by_job[job_id] = bank.list_window()
            elif event == "revoke":
                bank.lose_notes()
                bank.lost_job_id = job_id
            bank.export_day()

        evaluated_id = int(generator.choice([job_id, generator.integers(job_id) + 1]))
        ancestor_ids = [evaluated_id]
        while parents[ancestor_ids[-1]]:
            ancestor_ids.append(parents[ancestor_ids[-1]])
        model = models[kinds[evaluated_id]][len(ancestor_ids) > 1]
        model = msgspec.structs.replace(model, version=2 * evaluated_id)
        ancestry = _list_ancestry(history, model.version)
        task = create_task(model, [job.job_id for job in ancestry], **OPTIONS)
        required_ids, updates, tables = _list_trained_job_ids(history, history, ancestry), [], []
        for bank, required_id in zip(banks, required_ids, strict=True):
            noted = {key: days for key, days in bank.days_by_job.items() if key > bank.lost_job_id}
            try:
                updates.append(bank.evaluate_task(task, required_id).update)
            except UnknownRowsError:
                assert evaluated_id not in noted
                continue
            # The daily files of the other jobs before the version are not new either.
            old = [days for key, days in noted.items() if key < evaluated_id and not bank.layout]
            old += [bank.days_by_job.get(key, ()) for key in ancestor_ids]
            tables += [bank.days[day] for day in bank.list_window().difference(*old)]
        if tables:
            table, checked_count = pa.concat_tables(tables), checked_count + 1
            assert_figures_are_those_of(table, model, task.layout, updates, generator)
    assert checked_count >= 3


def damage_table(bank, name, table, kind):
    cells = {"range": ("amount", -1.0), "label": ("label", "maybe"), "number": ("risk", "high")}
    if kind in cells:
        column, cell = cells[kind]
        values = table[column].to_pylist() if kind == "range" else table[column].cast("string")
        table = replace_column(table, column, [*pa.array(values).to_pylist()[:-1], cell])
    bank.write_file(name, table.drop_columns([kind] if kind in ("id", "channel") else []))
    if kind == "truncated":
        path = bank.directory / "data" / name
        path.write_bytes(path.read_bytes()[:3000])


@pytest.mark.parametrize("seed", range(12))
def test_member_has_the_same_verdict_as_in_training(tmp_path, models, seed):
    generator, model, bank = np.random.default_rng(seed), models[0][0], EvaluatingBank(tmp_path)
    bank.config.min_class_rows = (1, 20, 20)[seed % 3]
    kinds = generator.choice(["range", "label", "number", "id", "channel", "truncated"], 3)
    for index, kind in enumerate(kinds):
        damage_table(bank, f"{index}.parquet", draw_day(generator), kind)
    bank.spec = model.feature_spec
    for read_files in bank.run_job, lambda: bank.count_rows(model, required_job_id=0):
        with pytest.raises(DataError):
            read_files()
    table = draw_day(generator)
    rows, fraud_rows = np.arange(len(table)), np.flatnonzero(table["label"].to_numpy())
    rows[fraud_rows] = np.resize(fraud_rows[: (2, 19, 20, 60)[seed % 4]], len(fraud_rows))
    rows[fraud_rows[-1]] = fraud_rows[0]  # Training divides the copy counts by a common divisor.
    bank.write_file("valid.parquet", replace_column(table.take(rows), "id", table["id"]))
    bank.run_job()
    trainer = create_local_trainer(
        bank.create_plan(), bank.checked.rows, bank.config.min_class_rows
    )
    counted = bank.evaluate_task(create_task(model, [1]), 0)
    assert counted.update.row_counts == trainer._data.rows.row_counts
    assert counted.findings[0].message.text.startswith("partitions left out as unreadable: 3 of 4")
    assert counted.findings[0].message in bank.report.findings


def test_evaluation_inherits_each_setting_that_a_member_checks():
    assert set(JobMinimums.__struct_fields__) <= set(INHERITED_KEYS)


@pytest.mark.parametrize("value", ["1", "true", "Y", "1.0"])
def test_segment_has_every_spelling_of_its_value(tmp_path, models, value):
    generator, bank, expected = np.random.default_rng(0), EvaluatingBank(tmp_path), 0
    for index, spellings in enumerate([(0, 1), (False, True), ("N", "Y"), ("0.0", "1.00")]):
        flags = (table := draw_day(generator))["is_foreign"].to_numpy()
        table = replace_column(table, "is_foreign", np.array(spellings)[flags])
        bank.write_file(f"{index}.{'csv' if index % 2 else 'parquet'}", table)
        expected += flags.sum()
    bank.spec = models[0][0].feature_spec
    task = create_task(models[0][0], [1], segment_column="is_foreign", segment_values=(value,))
    update = bank.evaluate_task(task, 0).update
    assert get_counts(task.layout, update).segment_totals.sum() == expected


def draw_batch(generator, row_count, id_count):
    labels = generator.random(row_count) < 0.01
    scores = generator.normal(labels).astype(np.float32)
    rows = ScoredRows(labels, scores, generator.integers(-1, 4, row_count), 5.0 * labels)
    ids = generator.integers(id_count, size=row_count).astype(np.uint64)
    return rows, ids * np.uint64(0x9E3779B97F4A7C15) * (generator.random(row_count) < 0.9)


@pytest.mark.parametrize("seed", range(6))
def test_stored_rows_give_the_counts_of_the_rows_in_memory(tmp_path, monkeypatch, models, seed):
    monkeypatch.setattr(row_store, "MAX_MEMORY_BYTES", 1000)
    monkeypatch.setattr(row_store, "PART_ROW_COUNT", 500)
    generator, store, batches = np.random.default_rng(seed), RowStore(tmp_path), []

    def fail_after_one_batch():
        yield draw_batch(generator, 500, 10**seed)
        raise DataError("the file is damaged")

    for _ in range(4):
        batches += [draw_batch(generator, size, 10**seed) for size in (0, 50, 900)]
        store.add_file(batches[-3:])
        with pytest.raises(DataError):
            store.add_file(fail_after_one_batch())
    parts, hashes = zip(*batches, strict=True)
    rows = ScoredRows._make(map(np.concatenate, zip(*parts, strict=True)))
    rows = rows.take_rows(select_distinct_rows(np.concatenate(hashes), rows.labels))
    layout, stored = create_task(models[0][0], [1], **OPTIONS).layout, store.merge_ids()
    actual, expected = count_row_parts(layout, stored, None, 1), count_rows(layout, rows, None)
    assert actual.gradients.tobytes() == expected.gradients.tobytes()
    sample = count_row_parts(layout, stored, (3, 200), 1)
    assert get_counts(layout, sample).histograms.sum(axis=1).tolist() == [3, 200]
    assert not list(tmp_path.iterdir())


def test_memory_does_not_grow_with_the_legitimate_rows(tmp_path, monkeypatch, models):
    monkeypatch.setattr(row_store, "MAX_MEMORY_BYTES", 1000)
    monkeypatch.setattr(row_store, "PART_ROW_COUNT", 20_000)
    generator, layout = np.random.default_rng(0), create_task(models[0][0], [1]).layout
    tracemalloc.start()
    try:
        store, batches = (
            RowStore(tmp_path),
            (draw_batch(generator, 20_000, 2**60) for _ in range(50)),
        )
        store.add_file(
            (rows._replace(segment_indexes=np.full(20_000, -1)), x) for rows, x in batches
        )
        update = count_row_parts(layout, store.merge_ids(), None, 1)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert sum(update.row_counts) == 1_000_000 and peak_bytes < 8 * 1_000_000


def test_rows_of_one_id_count_once_and_as_fraud():
    ids, labels = np.array([7, 7, 0, 0, 8, 8], np.uint64), np.array([1, 0, 0, 0, 0, 0], np.bool_)
    assert select_distinct_rows(ids, labels).tolist() == [0, 2, 3, 5]


@pytest.mark.parametrize(
    ("rate", "expected_count", "finding_count"), [(None, 340, 0), (1, 85, 0), (0.05, 340, 1)]
)
def test_legitimate_rows_are_counted_at_the_sampling_rate_of_the_job(
    tmp_path, models, rate, expected_count, finding_count
):
    bank, model, generator = EvaluatingBank(tmp_path), models[0][0], np.random.default_rng(0)
    bank.write_file("1.parquet", draw_day(generator))
    bank.join_job(model)
    bank.write_file("2.parquet", draw_day(generator))
    bank.config.legitimate_sampling_rate = rate
    bank.settings = TrainingSettings(legitimate_sampling_rate=0.25)
    result = bank.evaluate_task(create_task(model, [1]))
    assert (result.update.row_counts, len(result.findings)) == ((60, expected_count), finding_count)
    assert "legitimate_sampling_rate" in INHERITED_KEYS
