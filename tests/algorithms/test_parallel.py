from concurrent.futures import ThreadPoolExecutor

import pytest

from fedauc.algorithms import parallel


@pytest.fixture
def single_thread_pool(monkeypatch):
    with ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(parallel, "_executor", executor)
        yield


def test_results_keep_their_order(single_thread_pool):
    assert parallel.map_in_parallel(abs, range(0, -500, -1)) == list(range(500))


@pytest.mark.parametrize("divisors", [[0, 1, 1], [1, 1, 0]])
def test_an_error_reaches_the_caller(single_thread_pool, divisors):
    with pytest.raises(ZeroDivisionError):
        parallel.map_in_parallel(lambda divisor: 1 / divisor, divisors)
