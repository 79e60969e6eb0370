import os
import shutil
from contextlib import suppress

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc import files
from fedauc.data.batches.selection import select_features
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.splitting.report_filter import hash_inputs
from fedauc.data.tables.reading import MemoryTable
from fedauc.member import trained_rows
from fedauc.member.consent import Consent, ConsentError, save_consent
from fedauc.member.row_keys import create_row_key, hash_sampled_ids
from fedauc.member.trained_rows import TrainedRowNotes, TrainedRows, UnknownRowsError
from testing.window_bank import replace_column
from tests.member.evaluating_bank import (
    CHANNELS,
    FEATURE_COLUMNS,
    EvaluatingBank,
    clear_ids,
    create_model,
    create_task,
    draw_day,
)
from tests.upgrade.support import extract_fixture

DAY_COUNTS = 60, 340


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    return {
        "id": create_model(directory),
        "values": create_model(directory, None),
        "new category": create_model(directory, None, channels=[*CHANNELS, "branch"]),
        "coarse": create_model(directory, None, ignore=("amount", "risk")),
    }


@pytest.fixture
def bank(tmp_path):
    return EvaluatingBank(tmp_path)


@pytest.fixture
def days():
    generator = np.random.default_rng(1)
    return [draw_day(generator) for _ in range(3)]


@pytest.fixture
def load_files(models):
    def load_files(notes, version, job_ids):
        return notes.load_filter(models["id"].feature_spec, version, job_ids, job_ids[0]).files

    return load_files


def read_batch(table, spec):
    (batch,) = MemoryTable(table).read_batches(select_features(spec, ["id"]))
    return batch


@pytest.mark.parametrize("kind", ["id", "values"])
def test_equal_fraud_rows_do_not_make_trained_rows_count(bank, models, days, kind):
    rows = np.arange(len(days[0]))
    fraud_rows = np.flatnonzero(days[0]["label"].to_numpy())
    rows[fraud_rows[30:]] = fraud_rows[:30]
    old = replace_column(days[0].take(rows), "id", days[0]["id"])
    bank.write_file("a.parquet", old)
    bank.join_job(models[kind])
    bank.write_file("a.parquet", pa.concat_tables([old, days[1]]))
    assert bank.count_rows(models[kind]) == DAY_COUNTS


@pytest.mark.parametrize("kind", ["id", "values"])
def test_job_on_coarse_columns_has_no_effect_on_a_later_cold_job(bank, models, days, kind):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["coarse"])
    bank.join_job(models[kind], 2, 2)
    bank.write_file("a.parquet", pa.concat_tables(days[:2]))
    assert bank.count_rows(models[kind], [2], 2) == DAY_COUNTS


def test_rows_that_may_have_trained_are_left_out_with_a_finding(bank, models, days):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["values"])
    bank.write_file("b.csv", days[0])
    counted = bank.evaluate_task(create_task(models["values"], [1]))
    assert counted.update.row_counts == (0, 0)
    assert counted.findings[0].message.text.endswith("no ID, and may have trained: 400")


@pytest.mark.parametrize("seed", range(10))
def test_chance_matches_are_few_or_the_member_declines(bank, tmp_path, seed):
    """Only `risk` and three flags identify a row, and it has 10 to 300,000 values."""
    generator, value_count = np.random.default_rng(seed), 10 ** (1 + seed / 2)
    options = [{"ignore": ("amount",)}, {"optional": ("amount",)}][seed % 2]
    model = create_model(tmp_path, None, **options)
    for name in "abcd":
        table = draw_day(generator, 2000, 100)
        risks = np.round(table["risk"].to_numpy() * value_count) / value_count
        bank.write_file(f"{name}.parquet", replace_column(table, "risk", risks))
        if name == "c":
            bank.join_job(model)
    try:
        assert sum(bank.count_rows(model)) >= 0.98 * 2000
    except UnknownRowsError as error:
        assert "cannot be told apart without id_column" in str(error) and value_count < 1e5


def test_equal_rows_count_if_they_have_ids(bank, days, tmp_path):
    bank.write_file("a.parquet", days[0])
    bank.join_job(model := create_model(tmp_path, ignore=("amount", "risk")))
    bank.write_file("a.parquet", pa.concat_tables(days[:2]))
    assert bank.count_rows(model) == DAY_COUNTS


def test_identical_files_are_no_chance_matches(bank, models, days):
    bank.write_file("a.parquet", days[0])
    bank.write_file("b.parquet", days[0])
    bank.join_job(models["values"])
    bank.write_file("a.parquet", pa.concat_tables(days[:2]))
    assert bank.count_rows(models["values"]) == DAY_COUNTS


@pytest.mark.parametrize("cause", ["export", "consent"])
def test_rows_with_ids_need_no_column_that_a_missed_job_dropped(
    bank, models, days, tmp_path, cause
):
    bank.write_file("a.parquet", clear_ids(days[0]))
    bank.join_job(models["id"])
    table = pa.concat_tables([clear_ids(days[0]), days[1]])
    if cause == "export":
        table = table.drop_columns("country")
    else:
        columns = [name for name in FEATURE_COLUMNS if name != "country"]
        save_consent(tmp_path, Consent(label="label", columns=columns, id_column="id"))
    bank.write_file("b.parquet", table)
    model, counts = create_model(tmp_path, ignore=("country",)), None
    with suppress(ConsentError):
        counts = bank.count_rows(model, [2, 1], 1)
    assert counts == DAY_COUNTS


def test_trained_rows_are_recognized_after_an_optional_column_is_added(bank, days, tmp_path):
    bank.write_file("a.parquet", days[0].drop_columns("country"))
    bank.join_job(model := create_model(tmp_path, None, optional=("country",)))
    bank.write_file("a.parquet", pa.concat_tables(days[:2]))
    assert bank.count_rows(model) == DAY_COUNTS


@pytest.mark.parametrize("has_lost_ids", [False, True])
def test_trained_rows_without_an_id_are_recognized(bank, models, days, has_lost_ids):
    bank.write_file("a.parquet", days[0] if has_lost_ids else clear_ids(days[0]))
    bank.join_job(models["id"])
    bank.write_file("a.parquet", clear_ids(pa.concat_tables(days[:2])))
    assert bank.count_rows(models["id"]) == DAY_COUNTS


def test_rows_of_an_ancestor_with_other_inputs_are_recognized(bank, models, days):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["values"])
    bank.write_file("b.csv", pa.concat_tables(days[:2]))
    assert bank.count_rows(models["new category"], [2, 1], 1) == DAY_COUNTS


def test_no_note_needs_consent_to_a_column_that_the_version_lacks(bank, models, days, tmp_path):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["values"])
    bank.join_job(model := create_model(tmp_path, None, ignore=("country",)), 2, 2)
    columns = [name for name in FEATURE_COLUMNS if name != "country"]
    save_consent(tmp_path, Consent(label="label", columns=columns))
    bank.write_file("b.parquet", pa.concat_tables(days[:2]))
    counted = bank.evaluate_task(create_task(model, [2, 1]), 2)
    assert counted.update.row_counts == DAY_COUNTS and "country" not in counted.columns
    counted = bank.evaluate_task(create_task(model, [2, 1]), 1)
    assert counted.update.row_counts == DAY_COUNTS and "country" not in counted.columns


@pytest.mark.parametrize("seed", range(12))
def test_rows_without_ids_need_no_column_that_a_missed_job_dropped(
    bank, models, days, tmp_path, seed
):
    generator = np.random.default_rng(seed)
    dropped = generator.choice(FEATURE_COLUMNS, seed % 3 + 1, replace=False).tolist()
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["values"])
    table = pa.concat_tables(days[seed % 2 : 2]).drop_columns(dropped)
    bank.write_file("ab"[seed // 2 % 2] + ".parquet", table)
    model = create_model(tmp_path, None, **{("ignore", "optional")[seed % 5 == 0]: (*dropped,)})
    try:
        row_count = sum(bank.count_rows(model, [2, 1], 1))
    except UnknownRowsError:
        assert "risk" in dropped  # The other columns do not identify a row.
    else:
        assert 0.98 * len(days[1]) <= row_count <= len(days[1])


@pytest.mark.parametrize("kind", ["id", "values"])
@pytest.mark.parametrize("new_day_count", [0, 2])
def test_file_with_reference_rows_is_left_out(bank, models, days, tmp_path, kind, new_day_count):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models[kind])
    table = draw_day(np.random.default_rng(0), 3000, 300)  # The held-out table.
    bank.write_file("b.csv", pa.concat_tables([table, *days[:new_day_count]]))
    bank.write_file("c.parquet", days[2])
    counted = bank.evaluate_task(create_task(models[kind], [1]))
    assert counted.update.row_counts == DAY_COUNTS
    assert counted.findings[-1].message.text.endswith("rows of the held-out table: 1")


def test_new_rows_count_although_they_have_the_ids_of_the_held_out_table(bank, models, days):
    bank.write_file("a.parquet", days[0])
    bank.join_job(models["id"])
    held_out, table = (draw_day(np.random.default_rng(seed), 3000, 300) for seed in (0, 5))
    for name in "id", "label":
        table = replace_column(table, name, held_out[name])
    bank.write_file("b.parquet", table)
    assert bank.count_rows(models["id"]) == (300, 2700)


def test_stored_hashes_do_not_change(models, days):
    spec = models["id"].feature_spec
    cells = {"id": "T-1", "amount": 1.5, "risk": None, "channel": "Chip", "country": "DE"}
    batch = read_batch(pa.Table.from_pylist([cells | {"is_foreign": True}]), spec)
    hashes = create_row_key(spec).hash_values(batch), hash_sampled_ids(batch, "id")
    assert [int(item[0]) for item in hashes] == [7448029382984885401, 10373564467541372928]


@pytest.mark.parametrize("kind", ["id", "values"])
def test_note_of_format_1_is_used_as_far_as_it_is_comparable(bank, models, days, kind):
    model, old = models[kind], clear_ids(days[0])
    bank.spec = spec = model.feature_spec
    batch = read_batch(old, spec)
    inputs = np.ascontiguousarray(Encoder(spec).encode_batch(batch))
    hashes = hash_sampled_ids(batch, "id") if spec.id_column else hash_inputs(inputs, spec)
    fields = {"files": [], "row_hashes": hashes[hashes > 0].tobytes(), "copied_share": 0.0}
    data = msgspec.msgpack.encode(fields | {"format_version": 1})
    files.write_private_file(bank.directory / "trained/0000000000-1", data)
    bank.write_file("a.parquet", pa.concat_tables([old, days[1]]))
    assert bank.count_rows(model) == DAY_COUNTS
    if spec.id_column:
        assert bank.count_rows(model, [2, 1]) == DAY_COUNTS
    with pytest.raises(UnknownRowsError, match="no record of the rows of job 1"):
        bank.count_rows(models["new category"], [2, 1])
    if not spec.id_column:
        data = msgspec.msgpack.encode(fields | {"format_version": 1, "copied_share": 0.4})
        files.write_private_file(bank.directory / "trained/0000000000-1", data)
        with pytest.raises(UnknownRowsError, match="cannot be told apart"):
            bank.count_rows(model)


@pytest.mark.parametrize(("expands_float_ids", "suffix"), [(None, ",0"), (True, "")])
def test_note_keeps_the_id_spellings_of_its_job(bank, models, days, expands_float_ids, suffix):
    def write_file(name, suffix, *others):
        ids = [f"{index}{suffix}" for index in range(len(days[0]))]
        bank.write_file(name, pa.concat_tables([replace_column(days[0], "id", ids), *others]))

    model = models["id"]
    spec = msgspec.structs.replace(model.feature_spec, expands_float_ids=expands_float_ids)
    write_file("a.parquet", ",0")
    bank.join_job(msgspec.structs.replace(model, feature_spec=spec))
    write_file("b.parquet", suffix, days[1])
    assert bank.count_rows(model, [2, 1]) == DAY_COUNTS


def test_notes_of_release_0_5_0_are_read(tmp_path, load_files):
    directory = extract_fixture("0.5.0", tmp_path) / "deployment/members/bank_0"
    notes = TrainedRowNotes(directory)
    expected = msgspec.msgpack.decode((directory / "trained/0000000000-1").read_bytes())["files"]
    notes.add_rows(1, 0, TrainedRows({"a"}))
    assert expected and load_files(notes, 12, [1]) == {*expected, "a"}


def test_version_has_the_files_of_the_jobs_that_began_before_it(tmp_path, load_files):
    notes = TrainedRowNotes(tmp_path / "models" / "mule")  # The directory does not exist yet.
    notes.add_rows(1, 0, TrainedRows({"a"}))
    notes.add_rows(3, 10, TrainedRows({"b"}))
    notes.add_rows(3, 10, TrainedRows({"c"}))  # After a restart.
    notes.add_rows(2, 20, TrainedRows({"d"}))  # A trial that was overtaken.
    notes = TrainedRowNotes(tmp_path / "models" / "mule")
    assert load_files(notes, 10, [1]) == {"a"}
    assert load_files(notes, 20, [3]) == {"a", "b", "c"}


def test_required_job_counts_although_the_member_rejoined_it_after_the_version(
    tmp_path, load_files
):
    (notes := TrainedRowNotes(tmp_path)).add_rows(7, 84, TrainedRows({"a"}))
    assert load_files(notes, 82, [7]) == {"a"}


def test_lost_damaged_or_newer_note_is_an_error(tmp_path, models, load_files):
    notes = TrainedRowNotes(tmp_path)
    assert not notes.load_filter(models["id"].feature_spec, 5, [1], 0).files  # It never trained.
    notes.add_rows(1, 0, TrainedRows({"a"}))
    with pytest.raises(UnknownRowsError, match="no record of the rows of job 11"):
        load_files(notes, 5, [11])
    newer = msgspec.msgpack.encode(TrainedRows(set(), format_version=3))
    for data, message in (b"", "is damaged"), (newer, "format_version 3"):
        (tmp_path / "trained/0000000001-2").write_bytes(data)
        with pytest.raises(UnknownRowsError, match=message):
            load_files(notes, 5, [1])


def test_failed_write_is_repeated_and_leaves_no_incomplete_note(tmp_path, monkeypatch, load_files):
    def fail_write(*arguments, **options):
        raise OSError("the disk is full")

    (notes := TrainedRowNotes(tmp_path)).add_rows(1, 0, TrainedRows({"a"}))
    with monkeypatch.context() as patch:
        patch.setattr(trained_rows, "write_private_file", fail_write)
        notes.add_rows(1, 3, TrainedRows({"b"}))
        assert notes.save_notes()
    assert load_files(notes, 5, [1]) == {"a", "b"}
    with pytest.raises(UnknownRowsError, match="no record of the rows of job 1,"):
        load_files(TrainedRowNotes(tmp_path), 5, [1])
    assert notes.save_notes() is None
    assert load_files(TrainedRowNotes(tmp_path), 5, [1]) == {"a", "b"}
    shutil.rmtree(tmp_path / "trained")
    with pytest.raises(UnknownRowsError):
        load_files(notes, 5, [1])


def test_note_is_synced(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "sync_path", (paths := []).append)
    TrainedRowNotes(tmp_path).add_rows(1, 0, TrainedRows({"a"}))
    assert [paths[0].parent, *paths[1:]] == [tmp_path / "trained"] * 2 + [tmp_path]


@pytest.mark.parametrize("seed", range(10))
def test_restarts_in_a_job_delete_no_note_of_the_newest_jobs(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(trained_rows, "MAX_JOB_COUNT", 3)
    job_ids = np.arange(1, 6).repeat(np.random.default_rng(seed).integers(1, 5, 5)).tolist()
    for version, job_id in enumerate(job_ids):
        for path in tmp_path.glob("trained/*"):  # Two writes can get the same time.
            os.utime(path, (path.stat().st_mtime - 1,) * 2)
        TrainedRowNotes(tmp_path).add_rows(job_id, version, TrainedRows({str(version)}))
    notes = [msgspec.msgpack.decode(path.read_bytes()) for path in tmp_path.glob("trained/*")]
    versions = sorted(int(checksum) for note in notes for checksum in note["files"])
    assert versions == list(range(job_ids.index(3), len(job_ids)))
    assert len(notes) == 3


def test_only_the_newest_notes_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(trained_rows, "MAX_JOB_COUNT", 3)
    for job_id in range(1, 6):
        TrainedRowNotes(tmp_path).add_rows(job_id, job_id, TrainedRows({"a"}))
    assert sorted(path.name[11:] for path in tmp_path.glob("trained/*")) == ["3", "4", "5"]
