from concurrent.futures import ThreadPoolExecutor

import pytest

from fedauc.data.read_ahead import prefetch_items, submit_ahead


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
