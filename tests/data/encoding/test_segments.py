"""Different values have different segments, also if the models' hash of their texts is equal."""

import pytest

from fedauc.data.encoding.segments import SegmentMatcher
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec

CODES = tuple(map(str, range(5000)))  # `120` and `201` have one hash, and so have 42 other pairs.
LISTED_CODES = {"none": ("7",), "first": ("120", "1200"), "second": ("201",), "all": CODES}


@pytest.mark.parametrize("is_feature", [False, True])
@pytest.mark.parametrize("listed_codes", LISTED_CODES.values(), ids=LISTED_CODES)
def test_each_code_has_one_segment_in_all_spellings(is_feature, listed_codes):
    feature = CategoricalFeature("branch" if is_feature else "other", ("7",), bucket_count=64)
    if is_feature:
        feature = CategoricalFeature("branch", listed_codes[:1], listed_codes[1:], bucket_count=64)
    matcher = SegmentMatcher(FeatureSpec((feature,)), "branch", listed_codes)
    keys = list(map(matcher.compute_key, CODES))
    assert len(set(keys)) == len(CODES)
    for spelling in "00{}", "{}.0", " {} ":
        assert [matcher.compute_key(spelling.format(code)) for code in CODES] == keys


def test_texts_with_equal_hashes_have_different_segments():
    matcher = SegmentMatcher(FeatureSpec((CategoricalFeature("other", ("a",)),)), "terminal")
    keys = list(map(matcher.compute_key, ["T00453", "T00534", "t00534"]))
    assert keys[0] != keys[1] == keys[2]
