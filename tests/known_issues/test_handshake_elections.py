import pytest

from testing.deterministic.handshake_storm import count_elections


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no job has measured the link")
def test_handshakes_within_one_second_on_an_unmeasured_link_cause_no_election():
    assert not any(count_elections(seed, 1) for seed in range(12))
