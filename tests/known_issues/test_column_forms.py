"""Valid columns that are refused, or that do not match."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.loading import read_holdout
from fedauc.data.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from testing.category_tables import compute_digests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inherited digests are not folded")
def test_inherited_hidden_value_matches_its_upper_case(tmp_path):
    shops = [f"Straße {number}" for number in range(200)]
    digests = compute_digests(shops, 24)
    parent = FeatureSpec((CategoricalFeature("merchant", digests),))
    table = pa.table({"merchant": shops * 6, "label": np.arange(6 * len(shops)) % 7 == 0})
    pq.write_table(table, path := tmp_path / "holdout.parquet")
    (feature,) = read_holdout(path, "label", FeatureSettings(), parent_spec=parent).spec.features
    find_index = feature.get_matcher().find_index
    assert [find_index(text.upper()) for text in shops] == list(map(find_index, shops))
