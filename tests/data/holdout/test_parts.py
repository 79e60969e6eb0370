"""No model is measured on rows that it or its ancestors trained on."""

from collections import Counter
from functools import partial
from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.data.errors import DataError
from fedauc.data.fitting.coverage import UncoveredInputError
from fedauc.training.holdout import parts
from fedauc.training.holdout.chunks import Part, decode_part, get_chunk_part
from testing.card_tables import ID_COLUMN, create_card_day
from testing.split_tables import (
    FIRST_DAY,
    NUMBER_COLUMNS,
    VALUE_CHANGES,
    create_table,
    create_window,
    list_part_ids,
    mark_parts,
    read_table,
    renumber_rows,
    scale_columns,
    set_column,
    write_table,
)

TABLE, WINDOW = create_table(0), create_window(0, 10)
DECLARATIONS = [
    {"id_column": ID_COLUMN},
    {"split_column": "card_id"},
    {"split_column": "card_id", "id_column": ID_COLUMN},
    {"has_immutable_rows": True},
]


def export_window(random, has_timestamp, has_immutable_rows):
    """Return some days in any order and layout, with late labels and recomputed features."""
    table = create_window(random.randrange(8), random.choice([2, 7, 8, 12]), 80)
    generator = np.random.default_rng(random.getrandbits(32))
    if not has_immutable_rows:
        table = random.choice(list(VALUE_CHANGES.values()))(table)
    labels = table["label"].to_numpy() & (generator.random(len(table)) < 0.9)
    table = set_column(table, "label", labels)
    table = table.take(generator.permutation(len(table))[random.choice([0, 40]) :])
    if random.random() < 0.3:
        table = set_column(table, f"new_{random.randrange(3)}", table["x1"].to_numpy() % 7)
    if random.random() < 0.3:
        for name in (ID_COLUMN, "card_id", "event_time"):
            table = set_column(table, name, table[name].cast(pa.string()))
    names = [name for name in table.column_names if has_timestamp or name != "event_time"]
    return table.select(random.sample(names, len(names)))


def read_next_table(directory, table, parent, **settings):
    absent = set(parent.column_names if parent else ()) - set(table.column_names)
    read_rows = partial(read_table, directory, table, sorted(absent), promoted_spec=parent)
    try:
        holdout = read_rows(parent_spec=parent, **settings)
    except UncoveredInputError:
        holdout = read_rows(replaced_spec=parent, **settings)
    return holdout, *({int(value) for value in ids} for ids in list_part_ids(table, holdout))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("has_timestamp", [False, True])
@pytest.mark.parametrize("declaration", DECLARATIONS, ids="+".join)
def test_no_declared_row_changes_its_part(tmp_path, declaration, has_timestamp, seed):
    random, spec, report_ids, reference_ids = Random(seed), None, set(), set()
    for _ in range(6):
        table = export_window(random, has_timestamp, "has_immutable_rows" in declaration)
        holdout, report, reference = read_next_table(tmp_path, table, spec, **declaration)
        assert (holdout.warm_start_error, holdout.baseline_caveat) == ("", "")
        assert len(report) + len(reference) == len(table) and len(report) > len(table) / 3
        report_ids, reference_ids = report_ids | report, reference_ids | reference
        assert not report_ids & reference_ids
        spec = holdout.spec


def test_no_sequence_of_job_files_reports_a_row_that_an_ancestor_trained_on(tmp_path):
    warm_counts = Counter()
    for seed in range(20):
        random, spec, trained_ids, settings = Random(seed), None, set(), {}
        is_immutable = seed % 2 == 0
        for _ in range(6):
            if random.random() < 0.5:
                settings = random.choice([{}, *DECLARATIONS[: 3 + is_immutable]])
            fraction = random.choice([None, None, None, 0, 0.25, 0.75])
            table = export_window(random, random.random() < 0.8, is_immutable)
            holdout, report, reference = read_next_table(
                tmp_path, table, spec, reference_fraction=fraction, **settings
            )
            warm_counts[spec and not holdout.warm_start_error] += 1
            trained_ids = reference | (set() if holdout.warm_start_error else trained_ids)
            assert report and not report & trained_ids, seed
            spec = holdout.spec
    assert min(warm_counts[True], warm_counts[False]) >= 20


@pytest.mark.parametrize("table", [TABLE, WINDOW], ids=["ids", "days"])
def test_labels_of_report_rows_reach_neither_the_features_nor_the_training_rows(tmp_path, table):
    def list_training_inputs(rows, parent_spec):
        holdout = read_table(tmp_path, rows, parent_spec=parent_spec, id_column=ID_COLUMN)
        chunks, probe_rows, _ = parts.encode_table(holdout, None)
        trained = [chunk for chunk in chunks if get_chunk_part(chunk) != Part.REPORT]
        return holdout.spec.features, trained, probe_rows

    first, labels = read_table(tmp_path, table, id_column=ID_COLUMN), np.array(table["label"])
    is_report = mark_parts(first)[0]
    labels[is_report] = np.random.default_rng(0).permutation(labels[is_report])
    for spec in None, first.spec:
        expected = list_training_inputs(table, spec)
        assert list_training_inputs(set_column(table, "label", labels), spec) == expected


@pytest.mark.parametrize("change", VALUE_CHANGES)
@pytest.mark.parametrize("table", [TABLE, WINDOW], ids=["values", "days"])
def test_changed_table_starts_warm_only_with_a_declaration(tmp_path, table, change):
    first, changed = read_table(tmp_path, table), VALUE_CHANGES[change](table)
    holdout = read_table(tmp_path, changed, parent_spec=first.spec, promoted_spec=first.spec)
    assert "has no row identity; set id_column" in holdout.warm_start_error
    assert holdout.baseline_caveat == holdout.warm_start_error

    first = read_table(tmp_path, table, id_column=ID_COLUMN)
    holdout, *ids = read_next_table(tmp_path, changed, first.spec, id_column=ID_COLUMN)
    assert (holdout.warm_start_error, holdout.baseline_caveat) == ("", "")
    assert ids == list_part_ids(table, first)


@pytest.mark.parametrize("role", ["replaced_spec", "promoted_spec"])
@pytest.mark.parametrize("optional", [(), NUMBER_COLUMNS])
def test_unchanged_rows_need_no_declaration(tmp_path, role, optional):
    first = read_table(tmp_path, TABLE, optional=optional)
    table = set_column(TABLE, "risk", np.random.default_rng(1).random(len(TABLE)))[::-1]
    holdout = read_table(tmp_path, table, ["x3"], optional, **{role: first.spec})
    assert "risk" in holdout.spec.column_names
    assert (holdout.warm_start_error, holdout.baseline_caveat) == ("", "")
    assert list_part_ids(table, holdout) == list_part_ids(TABLE, first)


def test_undeclared_ids_have_no_effect(tmp_path):
    table = TABLE.drop_columns(NUMBER_COLUMNS[1:])
    ids = pa.array(np.arange(len(table)), mask=table["label"].to_numpy())
    expected, *others = (
        read_table(tmp_path, item, optional=["x0"]).row_hashes
        for item in (table, renumber_rows(table, 10**6), set_column(table, ID_COLUMN, ids))
    )
    assert all(np.array_equal(hashes, expected) for hashes in others)


def spell_as_java(table):
    return set_column(table, ID_COLUMN, [f"{v / 10**7}E7" for v in table[ID_COLUMN].to_pylist()])


def shift_times(table, hours):
    times = table["event_time"].to_numpy() + np.timedelta64(hours, "h")
    return set_column(table, "event_time", times)


@pytest.mark.parametrize(
    ("key", "old", "new"),
    [
        ("id_column", TABLE, renumber_rows(TABLE, 10**6)),
        ("id_column", TABLE[:1000], renumber_rows(TABLE[500:], 0)),
        ("id_column", WINDOW, scale_columns(shift_times(WINDOW, 5), NUMBER_COLUMNS)),
        ("id_column", WINDOW, renumber_rows(shift_times(WINDOW, 24), 10**6)),
        ("split_column", TABLE, renumber_rows(TABLE, 10**6)),
    ],
    ids=["rewritten", "restarting", "time_zone", "both_rewritten", "rewritten_key"],
)
def test_false_declaration_starts_cold(tmp_path, key, old, new):
    spec = read_table(tmp_path, old, **{key: ID_COLUMN}).spec
    holdout = read_table(tmp_path, new, parent_spec=spec, **{key: ID_COLUMN})
    assert "of the report's fraud rows" in holdout.warm_start_error


@pytest.mark.parametrize("key", ["id_column", "split_column"])
def test_java_spelling_of_a_key_moves_no_row(tmp_path, key):
    table = renumber_rows(TABLE, 10_082_099)
    expected, actual = (
        read_table(tmp_path, item, **{key: ID_COLUMN}) for item in (table, spell_as_java(table))
    )
    np.testing.assert_array_equal(actual.row_hashes, expected.row_hashes)


def test_rule_of_an_earlier_release_starts_cold_on_a_java_spelling(tmp_path):
    table = renumber_rows(TABLE, 10_082_099)
    spec = read_table(tmp_path, table, split_column=ID_COLUMN).spec
    rules = (replace(spec.split.rules[0], expands_java_codes=False),)
    spec = replace(spec, split=replace(spec.split, rules=rules))
    holdout = read_table(tmp_path, spell_as_java(table), parent_spec=spec, split_column=ID_COLUMN)
    assert "of the report's fraud rows" in holdout.warm_start_error


def test_few_fraud_rows_with_new_ids_stay_out_of_later_reports(tmp_path):
    holdout = read_table(tmp_path, TABLE, id_column=ID_COLUMN)
    rows = np.flatnonzero(mark_parts(holdout)[1] & holdout.labels)[:8]
    ids = TABLE[ID_COLUMN].to_numpy().copy()
    ids[rows] += 10**6
    for table in (renamed := set_column(TABLE, ID_COLUMN, ids), scale_columns(renamed, ["x0"])):
        holdout = read_table(tmp_path, table, parent_spec=holdout.spec, id_column=ID_COLUMN)
        is_report, is_reference = mark_parts(holdout)
        assert not holdout.warm_start_error
        assert not is_report[rows].any() and not is_reference[rows].all()


@pytest.mark.parametrize("declaration", [DECLARATIONS[0], DECLARATIONS[3]], ids="+".join)
def test_recurring_cards_and_payments_do_not_end_warm_starts(tmp_path, declaration):
    spec = None
    for day in range(4):
        table = pa.concat_tables(create_card_day(0, day + offset, 400, 1600) for offset in (0, 1))
        holdout, report, _ = read_next_table(tmp_path, table, spec, **declaration)
        assert not (holdout.warm_start_error or holdout.baseline_error)
        assert len(report) > 0.45 * len(table)
        spec = holdout.spec


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"split_column": "card_id", "id_column": ID_COLUMN}, "has no split_column"),
        ({"has_immutable_rows": True}, "has id_column = 'transaction_id'"),
        ({"id_column": ID_COLUMN, "reference_fraction": 0.3}, "larger reference_fraction 0.5"),
    ],
)
def test_changed_rule_costs_one_cold_start_and_one_smaller_comparison(tmp_path, settings, expected):
    first, _, trained_ids = read_next_table(tmp_path, TABLE, None, id_column=ID_COLUMN)
    second, report, _ = read_next_table(tmp_path, TABLE, first.spec, **settings)
    assert expected in second.warm_start_error
    assert not second.baseline_caveat and len(report) > 0.42 * len(TABLE)
    assert set(np.flatnonzero(second.is_compared)) == report - trained_ids
    third, report, _ = read_next_table(tmp_path, TABLE, second.spec, **settings)
    assert not third.warm_start_error and len(report) > 0.42 * len(TABLE)


@pytest.mark.parametrize("key", ["id_column", "split_column", "time_column"])
def test_empty_key_cell_is_an_error(tmp_path, key):
    column = "event_time" if key == "time_column" else ID_COLUMN
    values = pa.array(WINDOW[column].to_numpy(), mask=np.arange(len(WINDOW)) % 20 == 6)
    with pytest.raises(DataError, match=rf"row 7.*{key}"):
        read_table(tmp_path, set_column(WINDOW, column, values), **{key: column})


@pytest.mark.parametrize("declaration", [DECLARATIONS[0], DECLARATIONS[3]], ids="+".join)
def test_rows_without_a_card_are_split_by_their_declared_identity(tmp_path, declaration):
    cards = pa.array(TABLE["card_id"].to_numpy(), mask=np.arange(len(TABLE)) < 500)
    table = set_column(TABLE, "card_id", cards)
    holdout = read_table(tmp_path, table, split_column="card_id", **declaration)
    assert 0.4 < mark_parts(holdout)[0][:500].mean() < 0.6


@pytest.mark.parametrize("settings", [{}, {"id_column": ID_COLUMN}, {"ignore": ["event_time"]}])
def test_whole_days_alternate_between_the_parts(tmp_path, settings):
    generator = np.random.default_rng(0)
    table = set_column(
        WINDOW, "account_date", FIRST_DAY - generator.integers(0, 10**8, len(WINDOW))
    )
    table = set_column(
        table, "updated_at", FIRST_DAY + generator.integers(0, 8 * 86_400, len(table))
    )
    holdout = read_table(tmp_path, table, **settings)
    assert holdout.spec.split.rules[0].time_column == "event_time"
    assert mark_parts(holdout)[0].reshape(10, -1).mean(axis=1).tolist() == [1, 0] * 5


@pytest.mark.parametrize("settings", [{}, {"time_column": "event_time"}])
@pytest.mark.parametrize("day_count", [8, 40])  # Eight days can be read in both orders.
@pytest.mark.parametrize(
    "pattern", ["%d/%m/%Y %H:%M", "%-m/%-d/%y %I:%M %p", "%d-%m-%Y", "%d.%m.%y", "%-d %b %Y %H:%M"]
)
def test_dates_of_spreadsheets_select_the_same_days(tmp_path, pattern, day_count, settings):
    def format_dates(table):
        texts = [time.strftime(pattern) for time in table["event_time"].to_pylist()]
        return set_column(table, "event_time", texts)

    settings, parent_spec = settings | {"id_column": ID_COLUMN}, None
    for table in create_window(0, day_count, 50), create_window(6, day_count, 50):
        holdout = read_table(tmp_path, format_dates(table), parent_spec=parent_spec, **settings)
        expected = read_table(tmp_path, table, **settings)
        assert expected.spec.split.rules[0].time_column and not holdout.warm_start_error
        np.testing.assert_array_equal(holdout.row_hashes, expected.row_hashes)
        parent_spec = holdout.spec


def test_timestamp_without_readable_days_gives_a_warning(tmp_path, caplog):
    table = create_window(0, 8)
    read_table(tmp_path, table)
    assert not caplog.text
    texts = [time.strftime("%d. M\u00e4rz %Y") for time in table["event_time"].to_pylist()]
    read_table(tmp_path, set_column(table, "event_time", texts))
    assert "column 'event_time': some cells have no readable date" in caplog.text


def test_job_without_its_parents_id_column_names_that_key(tmp_path):
    spec = read_table(tmp_path, TABLE, id_column=ID_COLUMN).spec
    holdout = read_table(tmp_path, create_table(1), parent_spec=spec)
    assert holdout.warm_start_error == "has id_column = 'transaction_id'"


def test_card_as_id_column_is_an_error(tmp_path):
    with pytest.raises(DataError, match="id_column must identify one transaction, but 1,500 rows"):
        read_table(tmp_path, TABLE, id_column="card_id")


@pytest.mark.parametrize("fraction", [0.5, 0.75])
@pytest.mark.parametrize("day_count", [7, 14, 30])
def test_whole_days_are_used_although_the_daily_fraud_varies(tmp_path, fraction, day_count):
    for first_day in range(4):
        table = create_window(first_day, day_count, 300)
        generator = np.random.default_rng(first_day)
        rates = generator.uniform(0.15, 0.3, day_count).repeat(300)
        table = set_column(table, "label", generator.random(len(table)) < rates)
        spec = read_table(tmp_path, table, reference_fraction=fraction).spec
        assert spec.split.rules[0].time_column == "event_time", first_day


def test_days_that_cannot_divide_both_classes_are_not_used(tmp_path):
    labels, times = WINDOW["label"].to_numpy(), WINDOW["event_time"].to_numpy()
    for table in (
        create_window(0, 3),
        set_column(WINDOW, "event_time", pa.array(times, mask=~labels)),
        set_column(WINDOW, "event_time", np.where(labels, FIRST_DAY, times)),
    ):
        holdout = read_table(tmp_path, table)
        assert holdout.spec.split.rules[0].time_column is None
        assert 0.35 < mark_parts(holdout)[0][holdout.labels].mean() < 0.65


def test_row_without_a_timestamp_is_in_neither_part(tmp_path):
    times = pa.array(WINDOW["event_time"].to_numpy(), mask=np.arange(len(WINDOW)) == 3)
    is_report, is_reference = mark_parts(
        read_table(tmp_path, set_column(WINDOW, "event_time", times))
    )
    assert np.flatnonzero(~is_report & ~is_reference).tolist() == [3]


@pytest.mark.parametrize("day", [0, 1])
def test_single_day_after_a_split_by_days_starts_cold(tmp_path, day):
    spec = read_table(tmp_path, WINDOW, id_column=ID_COLUMN).spec
    holdout, *ids = read_next_table(tmp_path, create_window(day, 1), spec, id_column=ID_COLUMN)
    assert "without a class" in holdout.warm_start_error and all(ids)
    assert bool(holdout.baseline_caveat) == (day == 1)


@pytest.mark.parametrize("fraction", [None, 0.5])
@pytest.mark.parametrize("declaration", [{}, *DECLARATIONS[:2]], ids="+".join)
@pytest.mark.parametrize("feature_key", ["optional", "ignore"])
def test_reference_table_trains_on_no_report_row(tmp_path, feature_key, declaration, fraction):
    other = set_column(create_window(20, 3), "card_id", np.arange(450))
    reference = pa.concat_tables([other, WINDOW[:750]])
    path = write_table(tmp_path / "reference.parquet", reference)
    settings = declaration | {"reference": path, "reference_fraction": fraction}
    spec = read_table(tmp_path, WINDOW, **settings).spec
    write_table(path, reference.drop_columns("x5"))
    settings |= {feature_key: ["x5"], "replaced_spec": spec, "promoted_spec": spec}
    holdout = read_table(tmp_path, WINDOW, **settings)
    chunks = list(parts.encode_table(holdout, fraction).chunks)
    step_rows, report_rows = (
        {
            row.tobytes()
            for row in np.concatenate(decode_part(chunks, part, holdout.spec.input_width))
        }
        for part in (Part.STEP, Part.REPORT)
    )
    assert (holdout.warm_start_error, holdout.baseline_caveat) == ("", "")
    assert len(step_rows) > 300 and not step_rows & report_rows


@pytest.mark.parametrize("column_count", [8, 12, 16])
def test_rows_that_equal_trained_rows_by_chance_stay_in_the_report(tmp_path, column_count):
    generator, spec = np.random.default_rng(0), None
    for day in range(4):
        labels = generator.random(8000) < 0.1
        flags = generator.random((column_count, 8000)) < np.where(labels, 0.3, 0.1)
        table = {f"flag_{index}": row for index, row in enumerate(flags)} | {"label": labels}
        table = renumber_rows(pa.table(table), day * 8000)
        holdout = read_table(
            tmp_path, table, parent_spec=spec, promoted_spec=spec, id_column=ID_COLUMN
        )
        assert np.logical_or(*mark_parts(holdout)).all()
        assert not holdout.warm_start_error
        spec = holdout.spec


def test_former_reference_table_as_the_held_out_table_starts_cold(tmp_path):
    path = write_table(tmp_path / "reference.parquet", create_table(1))
    spec = read_table(tmp_path, TABLE, reference=path).spec
    write_table(path, create_table(2))
    assert not read_table(
        tmp_path, create_table(3), reference=path, parent_spec=spec
    ).warm_start_error
    assert read_table(tmp_path, create_table(1), reference=path, parent_spec=spec).warm_start_error


def test_equal_feature_rows_are_divided_between_the_parts(tmp_path):
    flags = np.random.default_rng(0).random((4, 4000)) < 0.5
    labels = np.random.default_rng(1).random(4000) < 0.05 + 0.8 * flags.all(axis=0)
    holdout = read_table(tmp_path, dict(zip("abcd", flags, strict=True)) | {"label": labels})
    is_report = parts.compute_report_mask(holdout, None, False)
    cells = np.packbits(np.r_[flags, [labels]], axis=0)[0]
    assert np.abs(np.bincount(cells, is_report - 0.5)).max() <= 3


def test_growth_of_a_burst_of_equal_fraud_rows_moves_none_of_them(tmp_path):
    labels = TABLE["label"].to_numpy()
    indexes = np.r_[np.arange(len(TABLE)), [labels.argmin()] * 60, [labels.argmax()] * 80]
    table = set_column(TABLE.take(indexes), "label", np.r_[labels, [True] * 140])
    expected, hashes = (read_table(tmp_path, item).row_hashes for item in (table[:-40], table))
    assert np.array_equal(hashes[:-40], expected)


@pytest.mark.parametrize(("recurring_count", "is_warm"), [(10, True), (150, False)])
def test_exactly_recurring_fraud_is_accepted(tmp_path, recurring_count, is_warm):
    spec = read_table(tmp_path, TABLE, id_column=ID_COLUMN).spec
    recurring = TABLE.filter(TABLE["label"])[:recurring_count]
    table = renumber_rows(pa.concat_tables([recurring, create_table(1)]), 10**6)
    holdout, report, _ = read_next_table(tmp_path, table, spec, id_column=ID_COLUMN)
    assert (not holdout.warm_start_error) == is_warm
    assert not holdout.baseline_error and len(report) > 0.45 * len(table)


def test_many_copies_of_each_row_stay_together(tmp_path):
    hashes = read_table(tmp_path, pa.concat_tables([TABLE[:50]] * 100)).row_hashes
    assert (hashes.reshape(100, 50) == hashes[:50]).all()


@pytest.mark.parametrize("equal_fraud_count", [0, 10])
@pytest.mark.parametrize("burst_size", [33, 120, 2000])
def test_burst_of_equal_fraud_rows_moves_no_other_row(tmp_path, equal_fraud_count, burst_size):
    labels = TABLE["label"].to_numpy()
    indexes = np.r_[np.arange(len(TABLE)), [labels.argmin()] * 600, [labels.argmax()] * burst_size]
    labels = labels[indexes]
    labels[len(TABLE) : len(TABLE) + equal_fraud_count] = True
    table = set_column(TABLE.take(indexes), "label", labels)
    expected, hashes = (read_table(tmp_path, t).row_hashes for t in (table[:-burst_size], table))
    assert np.array_equal(hashes[:-burst_size], expected)
    assert len(set(hashes[-burst_size:])) == 1


@pytest.mark.parametrize(("fraction", "is_separate"), [(None, False), (0, False), (0.2, True)])
def test_streamed_chunks_equal_those_of_the_whole_matrix(
    tmp_path, monkeypatch, fraction, is_separate
):
    monkeypatch.setattr("fedauc.training.holdout.chunks.CHUNK_ROW_COUNT", 20)
    monkeypatch.setattr("fedauc.data.holdout.reading._TASK_ROW_COUNT", 100)
    path = write_table(tmp_path / "reference.parquet", create_table(1)) if is_separate else None
    holdout = read_table(tmp_path, TABLE, reference=path, reference_fraction=fraction)
    rows, separate = (
        table and parts.LabelledRows(table.features, table.labels, table.row_hashes)
        for table in (holdout, holdout.reference)
    )
    expected = parts.encode_holdout(*parts.split_holdout(rows, fraction, separate))
    chunks, probe_rows, _ = parts.encode_table(holdout, fraction)
    assert (list(chunks), probe_rows) == expected
