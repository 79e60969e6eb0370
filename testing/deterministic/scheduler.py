"""Virtual time, processes and ordered channels. One seeded generator decides everything."""

import heapq
import itertools
from collections.abc import Callable
from random import Random
from typing import Any

from fedauc.errors import FedaucError

Action = Callable[..., object]


class ViolationError(FedaucError):
    """The simulated system broke an invariant or stopped making progress."""


class Scheduler:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.now = 0.0
        self.event_count = 0
        self._events: list[tuple[float, int, Action, tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def call_at(self, time: float, action: Action, *arguments: object) -> None:
        heapq.heappush(self._events, (time, next(self._sequence), action, arguments))

    def call_later(self, delay_seconds: float, action: Action, *arguments: object) -> None:
        self.call_at(self.now + delay_seconds, action, *arguments)

    def run_for(self, seconds: float) -> None:
        end_time, events = self.now + seconds, self._events
        while events and events[0][0] <= end_time:
            self.now, _, action, arguments = heapq.heappop(events)
            self.event_count += 1
            action(*arguments)
        self.now = end_time

    def run_until(
        self,
        condition: Callable[[], object],
        description: str,
        timeout_seconds: float = 60.0,
        step_seconds: float = 0.1,
    ) -> None:
        deadline = self.now + timeout_seconds
        while not condition():
            if self.now >= deadline:
                raise ViolationError(f"liveness: {description} took over {timeout_seconds:g} s")
            self.run_for(step_seconds)

    def draw_boolean(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_duration(self, low_seconds: float, high_seconds: float) -> float:
        """Return a log-uniform duration."""
        return float(low_seconds * (high_seconds / low_seconds) ** self.random.random())


class Process:
    """Its events are postponed while it is paused, and dropped once it has stopped."""

    def __init__(self, scheduler: Scheduler, after_event: Action | None = None) -> None:
        self.scheduler = scheduler
        self.is_running = True
        self._after_event = after_event
        self._postponed: list[tuple[Action, tuple[Any, ...]]] | None = None

    def call_later(self, delay_seconds: float, action: Action, *arguments: object) -> None:
        self.scheduler.call_at(
            self.scheduler.now + delay_seconds, self.execute_action, action, *arguments
        )

    def execute_action(self, action: Action, *arguments: object) -> None:
        if self._postponed is not None:
            self._postponed.append((action, arguments))
        elif self.is_running:
            action(*arguments)
            if self._after_event and self.is_running:
                self._after_event()

    @property
    def is_paused(self) -> bool:
        return self._postponed is not None

    def pause(self) -> None:
        self._postponed = self._postponed or []

    def resume(self) -> None:
        events, self._postponed = self._postponed or [], None
        for action, arguments in events:
            self.execute_action(action, *arguments)


class Channel:
    """One direction of a stream: ordered and reliable until it is closed."""

    def __init__(self, receiver: Process, handle_message: Action, max_delay_seconds: float) -> None:
        self.is_open = True
        self._receiver = receiver
        self._handle_message = handle_message
        self._max_delay_seconds = max_delay_seconds
        self._delivery_time = 0.0

    def send(self, message: object) -> None:
        scheduler = self._receiver.scheduler
        self.stall_delivery(scheduler.random.random() * self._max_delay_seconds)
        scheduler.call_at(
            self._delivery_time, self._receiver.execute_action, self._deliver_message, message
        )

    def stall_delivery(self, seconds: float) -> None:
        self._delivery_time = max(self._delivery_time, self._receiver.scheduler.now + seconds)

    def _deliver_message(self, message: object) -> None:
        if self.is_open:
            self._handle_message(message)
