import pytest

from tests.replication.test_unreadable_block import check_block_repair


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write ends inside the block")
def test_repair_replaces_the_unreadable_last_block_of_a_segment(tmp_path, monkeypatch):
    check_block_repair(tmp_path, monkeypatch, 0, lambda random, offsets: offsets[-1:])
