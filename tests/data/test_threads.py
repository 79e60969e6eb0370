from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from fedauc.data.threads import map_on_threads, prefetch_items, submit_ahead


@pytest.mark.parametrize("wrap_items", [iter, prefetch_items])
@pytest.mark.parametrize("ahead_count", [0, 2, 8])
def test_error_of_the_source_follows_the_earlier_results(ahead_count, wrap_items):
    def read_items():
        yield from range(5)
        raise OSError("item 5 cannot be read")

    results = []
    with ThreadPoolExecutor(2) as executor, pytest.raises(OSError, match="item 5"):
        for _, future in submit_ahead(executor, str, wrap_items(read_items()), ahead_count):
            results.append(future.result())
    assert results == list("01234")


@pytest.mark.parametrize(
    "map_items",
    [
        lambda function: prefetch_items(map(function, range(3))),
        lambda function: map_on_threads(function, range(3), 1),
    ],
)
def test_closing_a_generator_joins_no_thread(map_items):
    """A join deadlocks if the garbage collector closes the generator in a starting thread."""
    has_started, is_released, has_ended = Event(), Event(), Event()

    def block_second_item(item):
        if item == 1:
            has_started.set()
            is_released.wait(20)
            has_ended.set()
        return item

    next(results := map_items(block_second_item))
    has_started.wait()
    results.close()
    assert not has_ended.is_set()
    is_released.set()
