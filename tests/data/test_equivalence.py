"""One table gives one spec and one set of scores, however it is spelled, typed and laid out."""

import csv
import io
import unicodedata
import uuid
from datetime import datetime
from decimal import Decimal
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import Predictor, predict_table
from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSettings,
    FeatureSpec,
    normalize_column_name,
)
from fedauc.data.features.spellings import compute_canonical_key
from fedauc.data.partitions.loading import read_holdout
from tests.data.models import create_trained_model, run_onnx
from tests.data.support import create_table, fit_holdout, load_unfiltered_rows
from tests.onnx_session import open_session

TABLE = create_table(120)
ROWS = [row | {"row_id": index} for index, row in enumerate(TABLE.to_pylist())]
TEXT_TYPES = [
    *(pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())),
    *(pa.binary(), pa.large_binary(), pa.binary_view()),
]
FRACTION_TYPES = [pa.float32(), pa.float64(), pa.decimal128(38, 10), pa.decimal256(40, 2)]
INTEGER_TYPES = [pa.int16(), pa.int64(), pa.uint32(), *FRACTION_TYPES]
# `weekday` is never Parquet text, which would declare it to be a code.
TYPES = {
    "amount": FRACTION_TYPES + TEXT_TYPES,
    "balance": FRACTION_TYPES + TEXT_TYPES,
    "weekday": [*INTEGER_TYPES, pa.float16()],
    "is_foreign": [pa.bool_(), *INTEGER_TYPES, *TEXT_TYPES],
    "city": TEXT_TYPES,
    "mcc": INTEGER_TYPES + TEXT_TYPES,
    "label": [pa.bool_(), *INTEGER_TYPES, *TEXT_TYPES],
    "row_id": [pa.int32(), pa.int64()],
}
COPIED_COLUMNS = [
    (pa.string(), " 00{}.0".format),
    (pa.large_string(), 'a,"{}"\n'.format),
    (pa.binary(), lambda index: bytes([255, index])),
    (pa.uuid(), lambda index: uuid.UUID(int=2**127 + index).bytes),
    (pa.string_view(), "{:020}".format),
    (pa.uint64(), lambda index: 2**64 - 1 - index),
    (pa.decimal128(38, 10), lambda index: Decimal(f"{10**25 + index}.0000000001")),
    (pa.timestamp("us"), lambda index: datetime(9999 - 80 * index, 12, 31, microsecond=1)),
    (pa.struct({"x": pa.list_(pa.int8())}), lambda index: {"x": [index]}),
]


def spell_cell(random, column, value, decimal_mark="."):
    if value is None:
        return random.choice([None, "", "NULL", "\\N"])
    if column in ("amount", "balance"):
        text = random.choice(["{}", "{:,.2f}", "{:.10e}"]).format(value)
        return text.translate(str.maketrans(".,", ",.")) if decimal_mark == "," else text
    if column in ("is_foreign", "label"):
        return random.choice([("0", "1"), ("false", "TRUE"), ("No", "yes")])[value]
    if column == "mcc":
        template = random.choice(["{}", "{:05}", "{:012}", "{:.1f}", "{:.2f}"])
        return template.format(int(value)).replace(".", decimal_mark)
    if column == "city":
        decomposed = unicodedata.normalize("NFD", value)
        return random.choice([value, value.upper(), value.lower(), f" {value} ", decomposed])
    return str(value)


def create_array(random, column, values):
    data_type = random.choice(TYPES[column])
    if data_type in TEXT_TYPES:
        return pa.array([spell_cell(random, column, value) for value in values], data_type)
    text = [None if value is None else str(float(value)) for value in values]
    array = pa.array(text, pa.string())
    return (array if pa.types.is_decimal(data_type) else array.cast(pa.float64())).cast(data_type)


def write_parquet_part(random, path, columns, copied):
    arrays = {name: create_array(random, name, values) for name, values in columns.items()}
    spell_name = random.choice([str, str.upper, lambda name: name.replace("_", " ")])
    encodings = {}
    for name, array in arrays.items():
        choices = ["PLAIN"]
        if array.type in TEXT_TYPES and not pa.types.is_dictionary(array.type):
            choices += ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
        choices += ["DELTA_BINARY_PACKED"] * pa.types.is_integer(array.type)
        choices += ["BYTE_STREAM_SPLIT"] * (array.type in INTEGER_TYPES)
        encodings[spell_name(name)] = random.choice(choices)
    table = pa.table(arrays | {"trace_id": copied})
    pq.write_table(
        table.rename_columns(list(map(spell_name, table.column_names))),
        path.with_suffix(random.choice([".parquet", ".snappy.parquet", ".parq", ""])),
        row_group_size=random.choice([7, 1000]),
        compression=random.choice(["none", "snappy", "zstd", "gzip"]),
        data_page_version=random.choice(["1.0", "2.0"]),
        write_page_checksum=random.random() < 0.5,
        store_schema=random.random() < 0.5,
        use_deprecated_int96_timestamps=random.random() < 0.5,
        **random.choice([{}, {"use_dictionary": False, "column_encoding": encodings}]),
    )


def write_csv_part(random, path, columns, copied):
    delimiter, mark = random.choice([",.", ";,", "\t.", "|."])
    cells = {
        name: [spell_cell(random, name, value, mark) for value in values]
        for name, values in columns.items()
    } | {"trace_id": copied.to_pylist()}
    text = io.StringIO()
    quoting = random.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
    writer = csv.writer(text, delimiter=delimiter, quoting=quoting)
    writer.writerows([cells.keys(), *zip(*cells.values(), strict=True)])
    suffix = random.choice([".csv", ".csv.gz", ".tsv.zst", ".csv.bz2"])
    with pa.output_stream(path.with_suffix(suffix)) as stream:
        stream.write(text.getvalue().encode(random.choice(["utf-8", "utf-8-sig"])))


def write_dataset(random, directory):
    """Return the source, and the values of the copied column `trace_id` by row."""
    writers = random.choice(
        [[write_parquet_part]] * 2 + [[write_csv_part], [write_parquet_part, write_csv_part]]
    )
    data_type, create_value = random.choice(
        COPIED_COLUMNS[: 2 if write_csv_part in writers else None]
    )
    copied = pa.array(map(create_value, range(len(ROWS))), data_type)
    keys = random.choice([[], [], ["city"], ["weekday"], ["mcc", "label"], ["is_foreign"]])
    part_count, parts = random.choice([1, 2]), {}
    for row in ROWS:
        values = ["__HIVE_DEFAULT_PARTITION__" if row[key] is None else row[key] for key in keys]
        names = [f"{key}={quote(str(value))}" for key, value in zip(keys, values, strict=True)]
        path = directory.joinpath(*names, f"part-{row['row_id'] % part_count}")
        parts.setdefault(path, []).append(row)
    for path, rows in parts.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        names = [name for name in random.sample(list(TYPES), len(TYPES)) if name not in keys]
        columns = {name: [row[name] for row in rows] for name in names}
        trace_ids = pa.array(map(create_value, columns["row_id"]), data_type)
        random.choice(writers)(random, path, columns, trace_ids)
    (directory / "_SUCCESS").touch()
    sources = [directory, directory / "**/part-*"]
    return random.choice(sources + [*directory.glob("part-*")] * (len(parts) == 1)), copied


def normalize_features(spec):
    """A spec keeps the held-out table's own spelling of each name and category."""
    features = [replace(f, column=normalize_column_name(f.column)) for f in spec.features]
    return [
        replace(feature, categories=tuple(map(compute_canonical_key, feature.categories)))
        if isinstance(feature, CategoricalFeature)
        else feature
        for feature in features
    ]


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference")
    holdout = fit_holdout(directory, TABLE)
    model = create_trained_model(holdout.spec)
    export_onnx(model, directory / "model.onnx")
    session = open_session(directory / "model.onnx")
    return holdout, model, predict_table(model, TABLE), session


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.randoms(use_true_random=True))
def test_every_reader_gives_the_same_result(tmp_path_factory, reference, random):
    expected, model, expected_scores, session = reference
    directory = tmp_path_factory.mktemp("dataset")
    source, copied = write_dataset(random, directory / "rows")

    Predictor(model).write_scores(
        source, directory / "scores.parquet", kept_columns=["row_id", "trace_id"]
    )
    output = pq.read_table(directory / "scores.parquet")
    order = output["row_id"].cast(pa.int64()).to_numpy()
    assert sorted(order) == list(range(len(ROWS)))
    np.testing.assert_allclose(output["score"], expected_scores[order], atol=1e-5)
    assert output["trace_id"].to_pylist() == [copied[index].as_py() for index in order]

    holdout = read_holdout(source, "label", FeatureSettings())
    assert normalize_features(holdout.spec) == normalize_features(expected.spec)
    for field in ("features", "labels"):
        np.testing.assert_array_equal(getattr(holdout, field), getattr(expected, field)[order])
    # If `trace_id` is a timestamp, its day replaces the high half of each hash.
    hash_type = np.uint32 if holdout.spec.split.rules[0].time_column else np.uint64
    hashes, expected_hashes = (item.row_hashes.astype(hash_type) for item in (holdout, expected))
    np.testing.assert_array_equal(hashes, expected_hashes[order])

    rows = load_unfiltered_rows(source, expected.spec, "label", (len(ROWS), len(ROWS)), 0)
    for sample, mask in ((rows.positive, expected.labels), (rows.negative, ~expected.labels)):
        assert sorted(sample.tolist()) == sorted(expected.features[mask].tolist())

    inputs = {
        name: np.array([spell_cell(random, name, row[name]) or "" for row in ROWS], object)
        if name in ("city", "mcc")
        else TABLE[name].cast(pa.float32()).to_numpy()
        for name in expected.spec.column_names
    }
    np.testing.assert_allclose(session.run(["score"], inputs)[0], expected_scores, atol=1e-5)


def test_onnx_and_predict_match_the_same_spellings_of_numbers(tmp_path):
    categories = ("0", "1", "10", "1000", "1000000", "-1", "0.1", "0.01", "1.1", "1.001", "1.0001")
    model = create_trained_model(FeatureSpec((CategoricalFeature("x", categories),)))
    generator = np.random.default_rng(0)
    parts = [
        ["", "", "", "-", "0", " ", "+"],
        ["0", "1", "1", "10", "1000", "\uff11"],
        ["", ".", ",", ",000,", "'", " "],
        ["", "", "0", "00", "000", "000", "1", "01", "001", "0001"],
        ["", "", "", "", "0", "00", ".0", "e+3", "E+06", "e-1", "e-00", "e3", "e+100", "."],
    ]
    columns = [generator.choice(choices, 20_000) for choices in parts]
    table = pa.table({"x": sorted(set(map("".join, zip(*columns, strict=True))))})
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert len(np.unique(expected.round(4))) == len(categories) + 1
    np.testing.assert_allclose(run_onnx(tmp_path / "model.onnx", model, table), expected, atol=1e-5)
