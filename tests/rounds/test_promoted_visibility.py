"""A job that only changes `features.public` has a new model, although its scores are equal."""

from itertools import product
from unittest.mock import Mock

import pytest

from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.rounds.policy.promotion import has_same_interface
from fedauc.rounds.state.records import RECORD_FORMAT_VERSION


@pytest.mark.parametrize("values", list(product(["rare text", 101], repeat=2)))
def test_hiding_or_listing_a_column_changes_the_interface(values):
    old, new = (FeatureSpec((CategoricalFeature("shop", ("a",), (value,)),)) for value in values)
    earlier = Mock(feature_spec=old, format_version=RECORD_FORMAT_VERSION)
    archive = Mock(read_description=lambda job: earlier)
    job = Mock(feature_spec=new, baseline=Mock(error=None))
    assert has_same_interface(job, archive) == (old == new)
