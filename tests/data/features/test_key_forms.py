"""A hidden value has one bucket in all Unicode forms, and a stored feature keeps its hashes."""

import random
import sys
from unicodedata import normalize

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.api import predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from fedauc.data.holdout.reading import read_holdout
from tests.client.support import create_basis_model
from tests.data.support import (
    create_prefixed_table,
    fit_holdout,
    get_feature,
    write_parquet,
)

FULL_WIDTH, HALF_WIDTH = "ガソリン", "ｶﾞｿﾘﾝ"


@pytest.mark.parametrize(
    ("trained", "other"),
    [
        (FULL_WIDTH, HALF_WIDTH),
        (HALF_WIDTH, FULL_WIDTH),
        ("(株)山田", "㈱山田"),
        ("㈱山田", "(株)山田"),
        ("Office", "O\ufb03ce"),
        ("Straße", "STRA\u1e9eE"),
    ],
)
def test_hidden_value_has_one_bucket_in_all_unicode_forms(tmp_path, trained, other):
    table = create_prefixed_table(trained)
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    scores = predict_table(model, table)
    np.testing.assert_array_equal(predict_table(model, create_prefixed_table(other)), scores)


def fit_merchant_feature(directory, table, parent=None):
    path = write_parquet(directory / "holdout.parquet", table)
    spec = read_holdout(path, "label", FeatureSettings(), parent_spec=parent).spec
    return spec, get_feature(spec, "merchant_id")


@pytest.mark.parametrize("form", ["NFC", "NFKC", "NFKD"])
def test_warm_start_keeps_the_form_of_its_parent(tmp_path, form):
    spec, feature = fit_merchant_feature(tmp_path, table := create_prefixed_table(HALF_WIDTH))
    features = (replace(item, key_form=form) if item is feature else item for item in spec.features)
    parent = replace(spec, features=tuple(features))
    assert fit_merchant_feature(tmp_path, table, parent)[1].key_form == form


def test_warm_start_matches_both_widths_after_the_table_changes_its_width(tmp_path):
    parent, _ = fit_merchant_feature(tmp_path, create_prefixed_table(FULL_WIDTH))
    _, feature = fit_merchant_feature(tmp_path, create_prefixed_table(HALF_WIDTH), parent)
    assert feature.get_matcher().hash_text(FULL_WIDTH) == feature.get_matcher().hash_text(
        HALF_WIDTH
    )


@pytest.mark.parametrize("form", ["NFKC", "NFKD"])
def test_every_compatibility_character_matches_its_decomposition(form):
    hash_text, generator = ValueMatcher((), 0, KeyRules(form=form)).hash_text, random.Random(0)
    for character in map(chr, range(sys.maxunicode + 1)):
        if normalize("NFKD", character) != normalize("NFD", character):
            text = f"x{generator.choice(['a', ' ', 'カ', 'é'])}{character}y"
            assert len({hash_text(normalize(name, text)) for name in ("NFC", "NFKC", "NFKD")}) == 1
