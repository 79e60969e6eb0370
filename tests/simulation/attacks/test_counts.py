import numpy as np
import pytest

from fedauc.masking.codec import UpdateCodec
from tests.screening.support import SmallConsortium
from tests.simulation.attacks.support import Member

pytestmark = pytest.mark.parametrize(("class_index", "name"), [(0, "fraud"), (1, "legitimate")])


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    return Member(SmallConsortium(tmp_path_factory.mktemp("consortium")))


def list_counts(update):
    score_counts = map(len, update.score_codes)
    return list(zip(update.row_counts, update.batch_sizes, score_counts, strict=True))


def test_false_count_changes_only_its_class(member, class_index, name):
    expected = list_counts(member.compute_update([]))
    row_count, batch_size, _ = expected[class_index]
    for attack, counts in {
        "row_count@3": (3, 3, 3),
        "row_count@1e12": (2**32 - 1, batch_size, batch_size),
        "batch_size@3": (row_count, 3, 3),
        "batch_size@4096": (4096, 4096, 4096),
        "score_count@1": (row_count, batch_size, 1),
        "score_count@4096": (row_count, batch_size, 4096),
    }.items():
        expected[class_index] = counts
        assert list_counts(member.compute_update([f"{name}_{attack}"])) == expected


def test_trends_add_the_same_direction_to_one_class(member, class_index, name):
    honest, shifted, spiked = (
        member.compute_update(attacks)
        for attacks in ([], [f"{name}_trend"], [f"{name}_integer_trend@18"])
    )
    codec = UpdateCodec(honest.gradients.shape[1], (1.0, 1.0))
    offsets = shifted.gradients - honest.gradients
    integers = spiked.encode_gradients(codec, 0) - honest.encode_gradients(codec, 0)
    assert np.flatnonzero(offsets.any(axis=1)).tolist() == [class_index]
    np.testing.assert_allclose(integers, 2**18 * offsets / np.linalg.norm(offsets), atol=1)
