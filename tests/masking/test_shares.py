import numpy as np
import pytest

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.helper import ShareHolder
from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.masking.plan import Route, create_plan
from fedauc.masking.quantization import MAX_NORM, TYPICAL_NORM, quantize_vectors
from fedauc.masking.shares import ShareReducer, TermKind, load_compiled_reducer, reduce_share
from fedauc.masking.streams import (
    MAX_NOISE,
    KeyPair,
    MaskStream,
    expand_product_noise,
)
from fedauc.masking.summaries import HEADER_DTYPE

RANDOM_COUNT = 14


class GradientShare:
    def __init__(self, *gradients):
        self.term_kinds = [TermKind.GRADIENT * (index < len(gradients)) for index in (0, 1)]
        self.get_gradient = gradients.__getitem__


def compute_products(gradient, vectors):
    reducer = ShareReducer()
    reducer.open_round(vectors)
    return reducer.add_shares({0: GradientShare(gradient)})


def encode_gradient(gradient, expected_norm):
    codec = UpdateCodec(len(gradient), (expected_norm, 1))
    return codec.encode_gradient(gradient, 0, 256, 0).astype(np.int32)


def draw_vectors(generator, parameter_count):
    values = generator.standard_normal((RANDOM_COUNT, parameter_count), np.float32)
    values[:, 0] = 0  # As for a coordinate that whitening suppresses.
    return quantize_vectors(values, RANDOM_COUNT, generator)


def check_range(values, generator):
    """Return whether the leader accepts a member whose unmasked integers are `values`."""
    secret, member = generator.bytes(32), KeyPair(generator.bytes(32))
    stream = MaskStream(member.derive_mask_key(KeyPair(secret).public_key, 0))
    masked = values.astype(np.uint32) + stream.expand_gradient_mask(5, 0, len(values))
    vectors, holder = (
        draw_vectors(generator, len(values)),
        ShareHolder(secret, generator.bytes(32), b""),
    )
    holder.open_round(5, vectors)
    leader = LeaderAggregator(EpochMembers(1), 5, UpdateCodec(len(values), (1, 1)), vectors)
    key_tag = stream.compute_key_tag(holder.key_pair.public_key)
    key_fields = Route.LEADER, 1, key_tag, member.public_key
    headers = np.array([(0, (64, 0), (64, 0), (1, 0), *key_fields)], HEADER_DTYPE)
    keys = leader.add_updates(np.arange(1), headers, None, compute_products(masked, vectors))
    assert not any(map(len, leader.check_updates()))
    leader.add_helper_products(holder.add_keys(keys))
    return len(leader.check_updates()[0]) == 1


@pytest.mark.parametrize("parameter_count", [1, 300, 2**19])
def test_products_are_exact_modulo_the_ring(parameter_count):
    generator = np.random.default_rng(0)
    vectors = draw_vectors(generator, parameter_count)
    matrix = vectors.get_matrix().astype(np.int32).view(np.uint32)
    share = np.where(vectors.get_matrix()[0] > 0, 2**31 - 1, 2**31 + 1).astype(np.uint32)
    assert (compute_products(share, vectors)[0, 0] == matrix @ share).all()


@pytest.mark.parametrize("vector_count", [1, 4, 17])
@pytest.mark.parametrize("length", [1, 4096, 9001])
def test_compiled_reducer_equals_the_plain_one(monkeypatch, vector_count, length):
    monkeypatch.setattr(ShareReducer, "reduce_share", staticmethod(reduce_share))  # Restores both.
    monkeypatch.setattr(ShareReducer, "matrix_dtype", "float64")
    load_compiled_reducer()
    generator, results = np.random.default_rng(0), []
    unaligned_values = np.frombuffer(generator.bytes(4 * length + 1), np.uint32, offset=1)
    matrix = np.frombuffer(generator.bytes(vector_count * length), np.int8).reshape(-1, length)
    for function in (reduce_share, ShareReducer.reduce_share):
        sums, products = unaligned_values[::-1].copy(), np.ones(vector_count, np.uint32)
        function(unaligned_values, matrix, 2**32 - 3, sums, products)
        results.append((sums.tolist(), products.tolist()))
    assert ShareReducer.reduce_share is not reduce_share and results[0] == results[1]


def test_sum_is_exact_when_weights_members_and_shares_change_between_rounds():
    generator = np.random.default_rng(0)
    reducer, gradients = ShareReducer(), np.empty((5, 2, 50), np.uint32)
    for version in range(20):
        reducer.open_round(draw_vectors(generator, 50))
        for indexes in (range(5), [version % 5]):
            gradients[indexes] = generator.integers(2**32, size=(len(indexes), 2, 50))
            reducer.add_shares({i: GradientShare(*gradients[i].copy()) for i in indexes})
        members, sizes = np.sort(generator.permutation(5)[:4]), np.full((4, 2), 64)
        plan = create_plan(members, members, sizes, 1.0 * sizes, members < 0, True, generator)
        levels = generator.choice(np.uint8([0, 3, 16, 16]), plan.group_count)
        expected = np.einsum("ic,icp->cp", plan.compute_weights(levels), gradients[members])
        reducer.sum_histograms(plan, members >= 0)
        actual = reducer.sum_gradients(levels).get_gradients()
        assert (actual == expected.astype(np.uint32)).all()


def test_rounding_has_no_bias_and_a_large_gradient_is_clipped():
    gradient = np.full(20_000, 0.3 / TYPICAL_NORM, np.float32)
    assert encode_gradient(gradient, 1).mean() == pytest.approx(0.3, abs=0.01)
    clipped = encode_gradient(1e9 * gradient, 1)
    assert np.linalg.norm(clipped) == pytest.approx(MAX_NORM, rel=1e-3)


def test_noise_is_bounded_and_differs_by_member_key_class_and_version():
    noise = np.array(
        [expand_product_noise(bytes(32), version, [0, 0, 1], [0, 1, 0], 500) for version in (0, 1)]
    )
    assert np.abs(noise).max() <= MAX_NOISE
    assert noise.std() > 2**24
    assert np.abs(np.corrcoef(noise.reshape(12, -1)) - np.eye(12)).max() < 0.2


def test_largest_honest_gradient_passes_the_range_check():
    generator = np.random.default_rng(0)
    for nonzero_count in (1, 10, 500) * 20:
        gradient = np.zeros(500, np.float32)
        gradient[-nonzero_count:] = generator.standard_normal(nonzero_count)
        assert check_range(encode_gradient(gradient, 1e-9), generator)


@pytest.mark.parametrize("values", [[2**31], [2**31, 2**31], [2**30], [2**32 // 3], [2**24] * 50])
def test_values_that_wrap_around_fail_the_range_check(values):
    generator = np.random.default_rng(0)
    padded = np.pad(values, (0, 500 - len(values)))
    assert not any(check_range(padded, generator) for _ in range(50))


@pytest.mark.parametrize("length", [2, 17, 81, 289, 4095, 4096])
def test_wrong_mask_of_any_length_fails_the_range_check(length):
    generator, stream = np.random.default_rng(0), MaskStream(bytes(32))
    masks = np.array([stream.expand_gradient_mask(version, 0, length) for version in range(51)])
    assert not any(check_range(values, generator) for values in np.diff(masks, axis=0))
