"""A listed value matches only its own key, although `120` and `201` have one short hash."""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import Predictor, export_onnx, predict_table
from fedauc.client.operator.evaluation_request import create_evaluation_settings
from fedauc.data.encoding.text_matching import find_indexes
from fedauc.data.features.spec import CategoricalFeature
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from tests.client.support import catch_error, fit_model, run_onnx_outputs


def list_colliding_pairs(prefix, digit_count):
    groups, hash_text = defaultdict(list), ValueMatcher((), 0, KeyRules()).hash_text
    for number in range(10**digit_count):
        groups[hash_text(text := f"{prefix}{number:0{digit_count}d}")].append(text)
    return [group for group in groups.values() if len(group) == 2]


PAIRS = list_colliding_pairs("", 4) + list_colliding_pairs("T", 4)
FIRST_CODES, SECOND_CODES = map(list, zip(*PAIRS, strict=True))
CODES = FIRST_CODES + SECOND_CODES


def fit_codes(directory, codes):
    return fit_model(directory, "code", codes * 2, categorical=("code",), public=("code",))


def score_codes(model, codes):
    return predict_table(model, pa.table({"code": codes}))


def create_table(codes):
    return pa.table({"code": codes * 12, "label": np.arange(12 * len(codes)) % 7 == 0})


@pytest.mark.parametrize("listed_codes", [CODES, FIRST_CODES], ids=["both", "first"])
def test_every_scorer_reads_each_spelling_as_its_own_code(tmp_path, listed_codes):
    model = fit_codes(tmp_path, listed_codes)
    expected = score_codes(model, [c if c in listed_codes else "unlisted" for c in CODES])
    assert len(PAIRS) > 43 and len(set(expected)) >= len(listed_codes)
    spellings = [c.lstrip("0") for c in CODES], [f" {c.lower()}." for c in CODES]
    cells, expected = [*CODES, *spellings[0], *spellings[1]], np.tile(expected, 3)
    np.testing.assert_allclose(score_codes(model, cells), expected, atol=1e-6)
    predictor = Predictor(model)
    actual = [
        predictor.score_table(pa.table({"code": [cell]}))["score"][0].as_py() for cell in cells
    ]
    np.testing.assert_allclose(actual, expected, atol=1e-5)
    for is_standard in False, True:
        export_onnx(model, path := tmp_path / "model.onnx", standard_operators=is_standard)
        actual = run_onnx_outputs(path, pa.table({"code": cells}))["score"]
        np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_long_hashes_are_distinct_and_keep_the_buckets():
    texts = [str(number) for number in range(100_000)]
    matcher = ValueMatcher((), 1 << 18, KeyRules(has_long_hashes=True))
    assert len(set(map(matcher.hash_text, texts))) == len(texts)
    expected = find_indexes(ValueMatcher((), 1 << 18, KeyRules()), pa.array(texts))
    np.testing.assert_array_equal(find_indexes(matcher, pa.array(texts)), expected)


def test_code_that_release_0_6_0_listed_after_its_padded_spelling_has_that_input():
    feature = CategoricalFeature("code", ("0120", "0201", "201"), has_long_hashes=True)
    cells = pa.array(["0120", "120", "0201", "201"])
    assert find_indexes(feature.get_matcher(), cells).tolist() == [0, 0, 1, 1]


def test_default_segments_have_each_code_once(tmp_path):
    spec = fit_codes(tmp_path, ["0120", "0201", "0300"]).feature_spec
    assert catch_error(create_evaluation_settings, 1, spec, "code", [], None) is None
    values = create_evaluation_settings(1, spec, "code", [], None).segment_values
    assert sorted(map(int, values)) == [120, 201, 300]
