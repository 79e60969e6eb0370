import errno
import threading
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


def test_nested_calls_do_not_wait_for_a_busy_pool(single_thread_pool):
    def sum_squares(count):
        return sum(parallel.map_in_parallel(lambda value: value**2, range(count)))

    expected = [sum(value**2 for value in range(count)) for count in range(40)]
    assert parallel.map_in_parallel(sum_squares, range(40)) == expected


@pytest.mark.parametrize(
    ("core_count", "process_count", "expected"), [(2, 1, False), (8, 7, False), (8, 2, True)]
)
def test_threads_need_spare_cores(monkeypatch, core_count, process_count, expected):
    monkeypatch.setattr(parallel, "_executor", None)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(core_count)))
    parallel.start_threads(process_count)
    assert parallel.has_threads() == expected


@pytest.mark.parametrize("error_number", [errno.EINVAL, errno.EPERM])
def test_threads_compute_although_they_cannot_be_pinned(monkeypatch, error_number):
    def refuse_affinity(*_):
        raise OSError(error_number, "refused")

    monkeypatch.setattr(parallel, "_executor", None)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(3)))
    monkeypatch.setattr("os.sched_setaffinity", refuse_affinity)
    parallel.start_threads()
    barrier = threading.Barrier(3, timeout=60)
    with parallel._executor:
        for _ in range(2):
            assert sorted(parallel.map_in_parallel(lambda _: barrier.wait(), range(3))) == [0, 1, 2]
