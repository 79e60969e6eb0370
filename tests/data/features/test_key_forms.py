"""A hidden value has one bucket in all Unicode forms, and a stored feature keeps its hashes."""

import random
import sys
from unicodedata import normalize

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.value_matching import HIGH_HASH_UNIT, KeyRules, ValueMatcher
from fedauc.data.holdout.reading import read_holdout
from tests.client.support import create_basis_model
from tests.data.support import (
    create_merchant_table,
    create_prefixed_table,
    fit_holdout,
    get_feature,
    replace_column,
    write_parquet,
)

FULL_WIDTH, HALF_WIDTH = "ガソリン", "ｶﾞｿﾘﾝ"


@pytest.mark.parametrize(
    ("trained", "other"),
    [
        (FULL_WIDTH, HALF_WIDTH),
        (HALF_WIDTH, FULL_WIDTH),
        ("(株)山田", "㈱山田"),
        ("Office", "O\ufb03ce"),
        ("Straße", "STRA\u1e9eE"),
    ],
)
def test_hidden_value_has_one_bucket_in_all_unicode_forms(tmp_path, trained, other):
    table = create_prefixed_table(trained)
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    scores = predict_table(model, table)
    np.testing.assert_array_equal(predict_table(model, create_prefixed_table(other)), scores)


@pytest.mark.parametrize("prefix", [FULL_WIDTH, HALF_WIDTH, "㈱", "Café\u2122"])
def test_held_out_values_keep_the_hashes_of_earlier_releases(tmp_path, prefix):
    table = create_prefixed_table(prefix)
    matcher = get_feature(fit_holdout(tmp_path, table).spec, "merchant_id").get_matcher()
    earlier, texts = ValueMatcher((), 0, KeyRules()), table["merchant_id"].to_pylist()
    short_hashes = [matcher.hash_text(text) % HIGH_HASH_UNIT for text in texts]
    assert short_hashes == list(map(earlier.hash_text, texts))


def fit_merchant_feature(directory, table, parent=None):
    path = write_parquet(directory / "holdout.parquet", table)
    spec = read_holdout(path, "label", FeatureSettings(), parent_spec=parent).spec
    return spec, get_feature(spec, "merchant_id")


@pytest.mark.parametrize(("prefix", "form"), [(FULL_WIDTH, "NFKC"), (HALF_WIDTH, "NFKD")])
def test_warm_start_keeps_the_form_of_its_parent(tmp_path, prefix, form):
    parent, _ = fit_merchant_feature(tmp_path, create_prefixed_table(prefix))
    for other in prefix, "Shop":
        _, feature = fit_merchant_feature(tmp_path, create_prefixed_table(other), parent)
        assert feature.key_form == form


def test_warm_start_matches_both_widths_after_the_table_changes_its_width(tmp_path):
    parent, _ = fit_merchant_feature(tmp_path, create_prefixed_table(FULL_WIDTH))
    _, feature = fit_merchant_feature(tmp_path, create_prefixed_table(HALF_WIDTH), parent)
    assert feature.get_matcher().hash_text(FULL_WIDTH) == feature.get_matcher().hash_text(
        HALF_WIDTH
    )


@pytest.mark.parametrize("scope", ["all rows", "some rows of each merchant", "two risky merchants"])
@pytest.mark.parametrize("other", [HALF_WIDTH, FULL_WIDTH + "\u2122"])
def test_release_without_key_forms_hashes_each_class_equally(tmp_path, scope, other):
    table = create_merchant_table(np.arange(300))
    names, labels = (np.array(table[name]) for name in ("merchant_id", "label"))
    is_other = {
        "all rows": np.ones_like(labels),
        "some rows of each merchant": np.arange(len(table)) < len(table) // 20,
        "two risky merchants": np.isin(names, ["M00000", "M00010"]),
    }[scope]
    texts = np.where(is_other, other + names, FULL_WIDTH + names).tolist()
    _, feature = fit_merchant_feature(tmp_path, replace_column(table, "merchant_id", texts))
    old, new = ValueMatcher((), 0, KeyRules()).hash_text, feature.get_matcher().hash_text
    is_rehashed = np.array([old(text) != new(text) % HIGH_HASH_UNIT for text in texts])
    assert max(is_rehashed[labels].mean(), is_rehashed[~labels].mean()) <= 0.01


def test_few_legitimate_rows_with_a_compatibility_character_allow_a_form(tmp_path, monkeypatch):
    monkeypatch.setattr("fedauc.data.holdout.reading._TASK_ROW_COUNT", 100)
    table = create_prefixed_table(FULL_WIDTH)
    texts = table["merchant_id"].to_pylist()
    for index in np.flatnonzero(~np.array(table["label"]))[::200]:
        texts[index] += "\u2122"
    _, feature = fit_merchant_feature(tmp_path, replace_column(table, "merchant_id", texts))
    assert feature.key_form == "NFKC"


@pytest.mark.parametrize("form", ["NFKC", "NFKD"])
def test_every_compatibility_character_matches_its_decomposition(form):
    hash_text, generator = ValueMatcher((), 0, KeyRules(form=form)).hash_text, random.Random(0)
    for character in map(chr, range(sys.maxunicode + 1)):
        if normalize("NFKD", character) != normalize("NFD", character):
            text = f"x{generator.choice(['a', ' ', 'カ', 'é'])}{character}y"
            assert len({hash_text(normalize(name, text)) for name in ("NFC", "NFKC", "NFKD")}) == 1
