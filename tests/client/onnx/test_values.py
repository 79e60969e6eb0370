"""An ONNX graph reads padded, mixed-case and decimal spellings as `predict` does."""

import json
import random
import sys
from pathlib import Path
from unicodedata import category, combining, normalize

import numpy as np
import onnxruntime
import pyarrow as pa
import pytest
from onnx.reference import ReferenceEvaluator

from fedauc.api import FedaucError, Predictor, export_onnx, load_model, predict_table, save_model
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.features.spellings import LEADING_CHARACTERS, TRAILING_CHARACTERS
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from testing.category_tables import compute_digests
from tests.client.support import create_basis_model, fit_model, run_onnx_outputs
from tests.data.support import fit_holdout

NAMES = "Café Straße", "Пятёрочка", "Ωμέγας", "McDonald\u2019s", "Łódź-Żabka", "Shop Inc."
COLUMNS = [
    ("merchant", [f"{index} {name}" for name in NAMES for index in range(40)] + ["", *NAMES]),
    ("mcc", list(range(5400, 5440))),
    ("mcc", [*range(5400, 5440)] * 20 + [0, -7] * 15 + list(range(6000, 6100))),
    ("terminal_code", [str(10**17 + (10**15 + 10) * index) for index in range(200)]),
    ("tariff_code", [*(f"{index}.5" for index in range(100)), *(f"T{i}" for i in range(200))] * 2),
]


def assert_onnx_equals_predict(path, model, table, is_standard=False):
    export_onnx(model, path, standard_operators=is_standard)
    assert not (is_standard and b"com.microsoft" in path.read_bytes())
    errors = np.abs(run_onnx_outputs(path, table)["score"] - predict_table(model, table))
    assert not table.filter(~(errors <= 1e-5))[0].to_pylist()[:10]


def generate_spelling(generator, value):
    text = str(value)
    if text.replace(".", "").lstrip("-").isdecimal() and (zero_count := generator.randrange(12)):
        text += "." * ("." not in text) + "0" * zero_count
        text = text.replace(".", generator.choice(".,"))
    elif generator.random() < 0.5:
        text = text.replace("\u2019", "'")
    text = "".join(generator.choice([c.lower(), c.upper()]) for c in text)
    prefix, suffix = (
        "".join(generator.choices(characters + "\xa0\u201c", k=generator.choice([0, 0, 1, 4])))
        for characters in (LEADING_CHARACTERS, TRAILING_CHARACTERS)
    )
    return prefix + text + suffix


@pytest.mark.parametrize(
    ("is_public", "is_standard"), [(False, False), (True, False), (True, True)]
)
@pytest.mark.parametrize(("column", "values"), COLUMNS)
def test_onnx_equals_predict_for_random_spellings(tmp_path, column, values, is_public, is_standard):
    model = fit_model(tmp_path, column, values, public=(column,) * is_public)
    generator = random.Random(0)
    values = [*dict.fromkeys(values), "", "N/A", "0E-10", "5,411", "5.411e+3", "54110", "unseen"]
    cells = [generate_spelling(generator, value) for value in values * 10]
    assert_onnx_equals_predict(tmp_path / "m.onnx", model, pa.table({column: cells}), is_standard)


def test_text_is_padded_only_to_the_length_of_similar_texts(tmp_path):
    column, values = COLUMNS[0]
    model, generator = fit_model(tmp_path, column, values), random.Random(0)
    lengths = [0, 3, 47, 48, 49, 191, 193, 767, 769, 3000, 3000] + [5] * 200
    cells = [
        generator.choice(values).upper().center(length, generator.choice(" ü\n"))
        for length in generator.sample(lengths, len(lengths))
    ]
    assert_onnx_equals_predict(path := tmp_path / "model.onnx", model, pa.table({column: cells}))
    options = onnxruntime.SessionOptions()
    options.enable_profiling, options.profile_file_prefix = True, str(tmp_path / "profile")
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)
    session.run(None, {column: np.array(cells, object)})
    events = [
        event.get("args", {}) for event in json.loads(Path(session.end_profiling()).read_text())
    ]
    hash_bytes = [
        int(item["output_size"]) for item in events if item.get("op_name") == "MurmurHash3"
    ]
    assert 0 < sum(hash_bytes) // 4 < 4 * sum(map(len, cells))


def test_onnx_equals_predict_for_codes_of_a_decimal_column(tmp_path):
    frequent_codes, rare_codes = [0, *range(5400, 5440)], list(range(6000, 6100))
    model = fit_model(tmp_path, "mcc", frequent_codes * 20 + rare_codes)
    codes = pa.array(frequent_codes + rare_codes).cast(pa.decimal128(38, 10))
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, pa.table({"mcc": codes}))


@pytest.mark.parametrize("is_public", [False, True])
@pytest.mark.parametrize(
    "codes",
    [
        [f"{37 * index:018d}" for index in range(-5, 145)],
        [f"{100 * index:040d}" for index in range(150)],
        [f"{(6 * 10**15 + 37) * index:,}".replace(",", " ") for index in range(150)],
        [f"{(10**22 + 37) * index:,}" for index in range(150)],
        [f"{index // 10:02d},{index % 10}" for index in range(150)] + [f"T{i}" for i in range(200)],
        [f"{1000 * index:,}.5" for index in range(150)] + [f"T{i}" for i in range(200)],
    ],
)
def test_onnx_matches_any_count_of_leading_zeros_and_groups(tmp_path, codes, is_public):
    model = fit_model(tmp_path, "merchant_id", codes * 10, public=("merchant_id",) * is_public)
    table = pa.table({"merchant_id": [zeros + c for c in codes for zeros in ("", "0", "0" * 21)]})
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, table)


def test_decimal_zero_has_the_hash_of_zero():
    hash_text = ValueMatcher((), 0, KeyRules()).hash_text
    assert hash_text("0E-10") == hash_text("0")


@pytest.mark.parametrize(
    ("has_rules", "key_form"), [(False, "NFC"), (True, "NFC"), (True, "NFKC"), (True, "NFKD")]
)
def test_onnx_equals_predict_for_random_texts(tmp_path, has_rules, key_form):
    parts = [*"0000123456789--..,,  'eE+ß*\uff15\u2212aê\u0301\u0323\0", "e+", "E7", "e+1", "NA"]
    parts += "\u2469\u2026\u00bd\u1e9e\u00b4\uff76\uff9e" * (key_form != "NFC")
    generator = random.Random(0)
    cells = ["".join(generator.choices(parts, k=generator.randrange(8))) for _ in range(10_000)]
    cells += ["1.0082099E7", "1e+16", "1e+99", "9" * 300, "x" * 300, "1,000.50", "ß" * 6, "1e-05"]
    feature = CategoricalFeature(
        "code",
        ("5", "", "Straße", "0.00001", "*"),
        ("12", *compute_digests(["7", "a"], 4), *compute_digests(["8"], 6)),
        NumericFeature("code", (-1e3, 0.0, 1e3, 1e9), (-1.0, 0.0, 1.0, 2.0)),
        has_long_codes=has_rules,
        folds_sharp_s=has_rules,
        has_long_hashes=key_form == "NFKC",
        key_form=key_form,
        bucket_count=1024,
    )
    table = pa.table(
        {"code": [normalize(form, c) for c in cells for form in ("NFC", "NFD")] + cells}
    )
    model = create_basis_model(FeatureSpec((feature,)))
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, table)


@pytest.mark.parametrize("key_form", ["NFC", "NFKC", "NFKD"])
def test_onnx_equals_predict_for_text_in_no_normal_form(tmp_path, key_form):
    characters = [c for c in map(chr, range(sys.maxunicode + 1)) if category(c)[1] not in "sn"]
    form = "NFD" if key_form == "NFC" else "NFKD"
    decomposed = {c: parts for c in characters if (parts := normalize(form, c)) != c}
    marks, generator = [c for c in characters if combining(c)], random.Random(0)
    cells = [*decomposed, *decomposed.values(), *marks]
    for character, parts in decomposed.items():
        parts = [*parts, *generator.choices(marks + marks[:20] * 50, k=generator.randrange(3))]
        cells.append(generator.choice(["", character]) + "".join(parts))
        cells.append(parts[0] + "".join(generator.sample(parts[1:], len(parts) - 1)) + character)
    feature = CategoricalFeature("name", (), bucket_count=4096, key_form=key_form)
    model = create_basis_model(FeatureSpec((feature,)))
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, pa.table({"name": cells}))


@pytest.mark.parametrize(
    ("column", "values", "is_public", "text"),
    [
        ("name", ["q\u0323\u0301", "b"], True, "q\u0301\u0323"),
        ("merchant", [f"Café Straße {index}" for index in range(200)], True, "\uff23afé Straße 99"),
        ("merchant", [f"Vi\u1ec7t {index}" for index in range(200)], False, "Vi\u00ea\u0323t 99"),
        ("mcc", list(range(5400, 5440)), True, "\uff15411"),
    ],
)
def test_onnx_equals_predict_for_any_spelling(tmp_path, column, values, is_public, text):
    model = fit_model(tmp_path, column, values, public=(column,) * is_public)
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, pa.table({column: [text]}))


@pytest.mark.parametrize("key_form", ["NFC", "NFKC", "NFKD"])
def test_standard_graph_equals_predict_for_random_texts(tmp_path, key_form):
    parts = [
        *"0012579--.., 'eE+ßẞsS*\uff15\u2212aAêệ\u0301\u0323\0\n\u2469\u2026㈱ｶﾞガ한ΣςİǰK",
        "e+1",
        "NA",
    ]
    generator = random.Random(0)
    cells = ["".join(generator.choices(parts, k=generator.randrange(5))) for _ in range(3000)]
    values = *dict.fromkeys(cells[:300]), (long_value := "Ä" * 70)
    cells += [
        change(value) for value in values for change in (str.upper, str.swapcase, "{}x".format)
    ]
    cells += [" " * 99 + long_value.lower() + " " * 99, long_value + " " * 99 + "a", "1.0082099E7"]
    quantity = NumericFeature("code", (-1e3, 0.0, 1e3, 1e9), (-1.0, 0.0, 1.0, 2.0))
    feature = CategoricalFeature(
        "code",
        values[:20],
        values[20:],
        quantity,
        has_long_codes=True,
        folds_sharp_s=True,
        has_long_hashes=key_form == "NFKC",
        key_form=key_form,
    )
    table = pa.table({"code": [normalize(f, c) for c in cells for f in ("NFD", "NFKC")] + cells})
    model = create_basis_model(FeatureSpec((feature,)))
    assert_onnx_equals_predict(tmp_path / "model.onnx", model, table, is_standard=True)


def test_standard_operators_are_refused_for_a_column_with_buckets(tmp_path):
    with pytest.raises(FedaucError, match=r"column 'mcc'.*features\.public"):
        export_onnx(fit_model(tmp_path, *COLUMNS[1]), tmp_path / "m.onnx", standard_operators=True)


@pytest.mark.parametrize(("column", "values"), COLUMNS[:2])
def test_public_graph_scores_listed_values_in_the_reference_evaluator(tmp_path, column, values):
    model = fit_model(tmp_path, column, values, public=(column,))
    export_onnx(model, path := tmp_path / "model.onnx", standard_operators=True)
    cells = [
        *map(str, values),
        "",
        "unseen",
        "5000",
        "5,411.0",
        f" {values[7]}. ".upper(),
        "Cafe\u0301 STRASSE",
    ]
    (actual,) = ReferenceEvaluator(str(path)).run(None, {column: np.array(cells, object)})
    np.testing.assert_allclose(actual, predict_table(model, pa.table({column: cells})), atol=1e-5)


# Reasons and ONNX scores of categorical columns agree with `predict`.


def fit_category_model(directory, column, values, **settings):
    table = pa.table({column: values, "label": np.arange(len(values)) % 7 == 0})
    return create_basis_model(fit_holdout(directory, table, **settings).spec)


@pytest.mark.parametrize("merchant_count", [100, 300])
def test_reasons_compare_with_the_most_frequent_hidden_value(tmp_path, merchant_count):
    merchants = [None, *(f"Shop {index}" for index in range(merchant_count))]
    path = tmp_path / "model.safetensors"
    save_model(fit_category_model(tmp_path, "merchant", merchants * 10 + ["Shop 77"]), path)
    assert b"Shop" not in path.read_bytes()
    table = Predictor(load_model(path), reason_count=1).score_table(
        pa.table({"merchant": merchants})
    )
    scores = table["score"].to_numpy()
    expected = np.maximum(scores - scores[merchants.index("Shop 77")], 0)
    assert expected.any()
    np.testing.assert_allclose(table["reason_1_effect"].fill_null(0), expected, atol=1e-5)


def test_onnx_reads_a_code_as_predict_does(tmp_path):
    codes = [5, 50, 742, 5000, *range(5400, 5440)]
    model = fit_category_model(tmp_path, "mcc", codes * 60)
    assert model.feature_spec.features[0].quantity
    export_onnx(model, tmp_path / "model.onnx")
    fractions = [
        "",
        ".5",
        ",5",
        *(mark + "0" * count for mark in ".," for count in (0, 1, 2, 4, 10)),
    ]
    numbers = [code + part for code in ("5", "0742", "5411", "-5411", "9") for part in fractions]
    numbers += ["5411,000", "0742,000", "5.000", "5.411e+3", "5.4115E+03", "5e+3", "5e3", "5e+40"]
    texts = [
        prefix + number + suffix
        for number in numbers
        for prefix in ("", " \t")
        for suffix in ("", "\t", "\u00a0", ";", "x")
    ]
    table = pa.table({"mcc": texts})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
