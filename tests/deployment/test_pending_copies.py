"""A copy is listed until a declaration that follows it, also if a recovery shortens the log."""

import pytest

from fedauc.deployment.pending_copies import PendingCopies
from fedauc.replication.contract.generation import Base, Generation

BASE_INDEX = 20
FIRST = Generation(cluster_id="test", number=1, voters=())
FORCED = Generation(cluster_id="test", number=2, voters=(), base=Base(0, BASE_INDEX, ""))
PLANNED = Generation(cluster_id="test", number=3, voters=())


def is_listed(directory, generation, deletion_index):
    return bool(PendingCopies(directory, generation, lambda: deletion_index).describe_copies())


@pytest.mark.parametrize("log_index", [BASE_INDEX - 1, BASE_INDEX, 500])
def test_declaration_after_a_recovery_covers_an_earlier_copy(tmp_path, log_index):
    PendingCopies(tmp_path, FIRST).add_copy("key", "replica 3", log_index)
    for generation in FORCED, PLANNED:
        assert is_listed(tmp_path, generation, BASE_INDEX - 1)
        assert not is_listed(tmp_path, generation, BASE_INDEX + 2)


def test_declaration_in_a_forced_generation_does_not_cover_a_later_copy(tmp_path):
    PendingCopies(tmp_path, FORCED).add_copy("key", "replica 3", 500)
    assert is_listed(tmp_path, FORCED, 500)
    assert not is_listed(tmp_path, FORCED, 501)
