"""A hidden value has one bucket in all Unicode forms, and a stored feature keeps its hashes."""

import random
import sys
from unicodedata import normalize

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from fedauc.data.holdout.reading import read_holdout
from tests.client.support import create_basis_model
from tests.data.support import create_prefixed_table, fit_holdout, get_feature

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
    assert list(map(matcher.hash_text, texts)) == list(map(earlier.hash_text, texts))


def test_warm_start_keeps_the_form_of_its_parent(tmp_path):
    parent = fit_holdout(tmp_path, create_prefixed_table(FULL_WIDTH)).spec
    assert fit_holdout(tmp_path, create_prefixed_table(HALF_WIDTH)).spec.features != parent.features
    path = tmp_path / "holdout.parquet"
    spec = read_holdout(path, "label", FeatureSettings(), parent_spec=parent).spec
    assert get_feature(spec, "merchant_id").key_form == "NFKC"


@pytest.mark.parametrize("form", ["NFKC", "NFKD"])
def test_every_compatibility_character_matches_its_decomposition(form):
    hash_text, generator = ValueMatcher((), 0, KeyRules(form=form)).hash_text, random.Random(0)
    for character in map(chr, range(sys.maxunicode + 1)):
        if normalize("NFKD", character) != normalize("NFD", character):
            text = f"x{generator.choice(['a', ' ', 'カ', 'é'])}{character}y"
            assert len({hash_text(normalize(name, text)) for name in ("NFC", "NFKC", "NFKD")}) == 1
