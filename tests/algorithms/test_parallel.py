from concurrent.futures import ThreadPoolExecutor

import pytest

from fedauc.algorithms import parallel


@pytest.fixture
def single_thread_pool(monkeypatch):
    with ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(parallel, "_executor", executor)
        yield


def test_nested_calls_keep_their_order_and_do_not_deadlock(single_thread_pool):
    def compute_row(factor):
        return parallel.call_in_parallel(
            lambda: factor, lambda: parallel.map_in_parallel(factor.__mul__, range(5))
        )

    expected = [(factor, [factor * value for value in range(5)]) for factor in range(20)]
    assert parallel.map_in_parallel(compute_row, range(20)) == expected


@pytest.mark.parametrize("divisors", [[0, 1, 1], [1, 1, 0]])
def test_an_error_reaches_the_caller(single_thread_pool, divisors):
    with pytest.raises(ZeroDivisionError):
        parallel.map_in_parallel(lambda divisor: 1 / divisor, divisors)
