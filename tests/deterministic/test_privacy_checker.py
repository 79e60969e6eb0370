import numpy as np
import pytest

from fedauc.masking.plan import create_plan, decode_plan, encode_plan
from fedauc.masking.screener import ScreeningRequest
from fedauc.rounds.messages.role_messages import ScreenGroups
from testing.deterministic.privacy_checker import PrivacyChecker
from testing.deterministic.scheduler import ViolationError


def create_terms(fraud_row_counts, distrust_levels):
    sizes = np.array([[count, 100] for count in fraud_row_counts])
    indexes, generator = np.arange(len(sizes)), np.random.default_rng(0)
    arguments = sizes, sizes.astype(float), np.array(distrust_levels), True, generator
    return decode_plan(create_plan(indexes, indexes, *arguments, min_sum_rows=1).data)


def check_terms(terms, min_sum_rows=1):
    request = ScreeningRequest(0, min_sum_rows, encode_plan(terms), b"", b"", b"")
    PrivacyChecker().check_role_message(0, 2, ScreenGroups((1, 1), 1, request))


def test_group_may_be_all_that_remains_without_distrusted_small_terms():
    terms = create_terms([7, 31, 6], [1, 1, 0])
    assert (terms["base_weight"][:, 0] > 0).tolist() == [False, False, True]
    check_terms(terms)
    with pytest.raises(ViolationError, match="under 32 rows"):
        check_terms(terms, min_sum_rows=32)


def test_small_group_beside_another_group_is_a_violation():
    terms = create_terms([7, 31, 6], [0, 0, 0])
    check_terms(terms)
    terms["group_index"][2, 0] = terms["group_index"].max() + 1
    with pytest.raises(ViolationError, match="under 32 rows"):
        check_terms(terms)


def test_small_group_beside_an_omitted_large_term_is_a_violation():
    terms = create_terms([40, 6], [0, 0])
    terms["base_weight"][0, 0], terms["group_index"][0, 0] = 0, -1
    with pytest.raises(ViolationError, match="under 32 rows"):
        check_terms(terms)
