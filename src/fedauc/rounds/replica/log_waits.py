"""Detects an outage of the log or its archive, in which a leader keeps its role but cannot act."""

import math

MIN_OUTAGE_SECONDS = 60.0  # A slow archive answers sooner.


class LogWaits:
    """The unanswered proposals and reads of one term."""

    def __init__(self) -> None:
        self._start_times: dict[object, float] = {}  # Oldest first.
        self._outage_time = -math.inf

    def start_wait(self, key: object, now: float) -> None:
        self._start_times[key] = now

    def end_wait(self, key: object, now: float) -> None:
        self._outage_time = self.get_outage_time(now)
        del self._start_times[key]

    def get_outage_time(self, now: float) -> float:
        """Return the end of the last outage, which is `now` during one."""
        start_time = next(iter(self._start_times.values()), now)
        return now if now - start_time >= MIN_OUTAGE_SECONDS else self._outage_time
