"""Tells a longer route from a queue, for one direction of one connection, without I/O.

A lower rate drains a queue of the link's own transfers. So a delay that every report has kept for
seconds, while the link's capacity was reduced by a third, belongs to the route.
"""

import math

from fedauc.transport.link_rate import MAX_DRAIN_SECONDS, TARGET_DELAY_SECONDS, LinkRate

DRAINING_CAPACITY_SHARE = 2 / 3


class RouteDelay:
    def __init__(self) -> None:
        self.added_seconds = 0.0  # To the connection's lowest transit time.
        self._lowest_seconds = math.inf  # Of the consecutive reports with a high delay.
        self._start_time = self._start_capacity = 0.0  # At the first of those reports.

    def record_delay(self, delay_seconds: float, rate: LinkRate, now: float) -> None:
        self.added_seconds = min(self.added_seconds, delay_seconds)
        if delay_seconds < self.added_seconds + TARGET_DELAY_SECONDS:
            self._lowest_seconds = math.inf
            return
        capacity = rate.get_proven_rate()
        if self._lowest_seconds == math.inf:
            self._start_time, self._start_capacity = now, capacity
        self._lowest_seconds = min(self._lowest_seconds, delay_seconds)
        is_draining = capacity < DRAINING_CAPACITY_SHARE * self._start_capacity
        if is_draining and now > self._start_time + MAX_DRAIN_SECONDS:
            self.added_seconds, self._lowest_seconds = self._lowest_seconds, math.inf
