import asyncio

import uvloop

from fedauc.simulation.members.member_link import DelayedLink


def test_small_message_waits_for_the_transmission_of_an_earlier_large_one():
    async def measure_arrivals():
        loop, arrivals = asyncio.get_running_loop(), asyncio.Queue()
        link, start_time = DelayedLink(delay_seconds=0.02, seconds_per_byte=1e-5), loop.time()
        for size in (5000, 1):
            link.send_message(
                lambda data: arrivals.put_nowait((len(data), loop.time() - start_time)), bytes(size)
            )
        return [await arrivals.get() for _ in range(2)]

    sizes, seconds = zip(*uvloop.run(measure_arrivals()), strict=True)
    assert sizes == (5000, 1)
    assert min(seconds) >= 0.068  # Timers have a resolution of 1 ms.
