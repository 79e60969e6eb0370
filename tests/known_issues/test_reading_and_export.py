"""Spellings that the readers still misread."""

import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from tests.client.support import assert_equal_scores, fit_model


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def fit_csv_feature(directory, cells):
    lines = (f"{cell},{index % 7 == 0}\n" for index, cell in enumerate(cells * 6))
    (directory / "rows.csv").write_text("count,label\n" + "".join(lines))
    return read_holdout(directory / "rows.csv", "label", FeatureSettings()).spec.features[0]


@expect_failure("integers that a Parquet file stores as text are codes")
def test_integers_as_text_give_one_feature_in_both_formats(tmp_path):
    cells = list(map(str, range(40)))
    model = fit_model(tmp_path, "count", cells)
    assert model.feature_spec.features[0] == fit_csv_feature(tmp_path, cells)


@expect_failure("at most 32 integers in Parquet text get no quantity")
@pytest.mark.parametrize("value_count", [4, 20, 32])
def test_unseen_integers_keep_their_order_among_few_parquet_texts(tmp_path, value_count):
    model = fit_model(tmp_path, "count", [str(10 * index) for index in range(value_count)])
    assert model.feature_spec.features[0].quantity
    cells = ["3", "7", "14", "25"]
    assert_equal_scores(tmp_path, model, cells, [f"{cell}.0" for cell in cells])
