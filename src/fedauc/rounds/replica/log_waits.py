"""Detects an outage of the log or its archive, in which a leader keeps its role but cannot act."""

import math

MIN_OUTAGE_SECONDS = 60.0  # A slow archive answers sooner.


class LogWaits:
    """The unanswered proposals and reads of one term, and the pauses of its leader."""

    def __init__(self) -> None:
        self._start_times: dict[object, float] = {}  # Oldest first.
        # The duration and end time of each wait that is longer than all later ones, oldest first.
        self._ended_waits: list[tuple[float, float]] = []

    def start_wait(self, key: object, now: float) -> None:
        self._start_times[key] = now

    def end_wait(self, key: object, now: float) -> None:
        self.add_ended_wait(self._start_times.pop(key), now)

    def add_ended_wait(self, start_time: float, now: float) -> None:
        seconds = min(now - start_time, MIN_OUTAGE_SECONDS)
        while self._ended_waits and self._ended_waits[-1][0] <= seconds:
            self._ended_waits.pop()
        self._ended_waits.append((seconds, now))

    def get_outage_time(self, now: float, round_deadline_seconds: float) -> float:
        """Return the end of the last outage, which is `now` during one.

        A wait that takes half of `round_deadline_seconds` is an outage for that job.
        """
        min_seconds = min(MIN_OUTAGE_SECONDS, round_deadline_seconds / 2)
        if now - next(iter(self._start_times.values()), now) >= min_seconds:
            return now
        end_times = (time for seconds, time in self._ended_waits if seconds >= min_seconds)
        return max(end_times, default=-math.inf)
