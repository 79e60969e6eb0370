"""Every receiver and every reader of the log gets exactly a version's increments."""

from random import Random

import pytest
from msgspec.structs import replace

from fedauc.protocol.member_messages import RoundModel
from fedauc.training.contract.increments import (
    extend_increments,
    group_increments,
    select_stored_increments,
)

START_VERSION = 7  # The network's last version, which has the first increment.


def create_model(count, job_id=1):
    increments = tuple(b"%d-%d" % (job_id, index) for index in range(count))
    version = START_VERSION + count - 1
    model = RoundModel(job_id, version, b"", b"", b"", job_order=job_id)
    return replace(model, increment_count=count, increments=increments)


@pytest.mark.parametrize("seed", range(10))
def test_receiver_that_skips_versions_gets_only_the_increments_that_it_lacks(seed):
    held = None
    for count in sorted(Random(seed).sample(range(-3, 60), 12)):
        model = replace(create_model(count), increment_count=max(count, 0))
        sent = model.omit_known_increments(held and held.position)
        assert sent.increments == model.increments[held.increment_count if held else 0 :]
        held = sent.complete_increments(held)
        assert held == model


def test_increments_of_an_earlier_job_are_not_used():
    earlier, model = create_model(3), create_model(5, job_id=2)
    assert model.omit_known_increments(earlier.position).complete_increments(earlier) == model
    with pytest.raises(ValueError, match="increments 0 to 3 of 5 are missing"):
        replace(model, increments=model.increments[-1:]).complete_increments(earlier)


def test_gap_is_refused():
    with pytest.raises(ValueError, match="increments 1 to 1 of 3 are missing"):
        extend_increments((b"0",), (b"2",), 3)


def test_stored_increments_of_few_versions_form_each_version():
    for count in range(1, 300):
        expected, increments, read_count = create_model(count).increments, (), 0
        while len(increments) < count:
            increments = select_stored_increments(expected[: count - len(increments)]) + increments
            read_count += 1
        assert increments == expected and read_count == count.bit_count()


def test_groups_keep_the_order_and_the_byte_limit():
    random = Random(0)
    for _ in range(200):
        increments = tuple(
            random.randbytes(random.randint(1, 30)) for _ in range(random.randrange(9))
        )
        groups = list(group_increments(increments, 20))
        assert sum(groups, ()) == increments and all(groups)
        assert all(len(group) == 1 or len(b"".join(group)) <= 20 for group in groups)
