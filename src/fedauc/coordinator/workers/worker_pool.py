"""Starts a machine's workers, replaces any that exits or hangs, and reports when it cannot.

A silent worker that uses no CPU time is replaced at once. A silent worker that computes, or waits
for a disk, may be in an endless loop or in a long step. It first makes the pool unavailable, which
costs one election, and is replaced much later. The busy timeout then grows with each long step, so
a job whose steps are long cannot cause elections for ever.
"""

import asyncio
import logging
import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec
import psutil

from fedauc.coordinator.monitoring.contact_messages import Contact, DeliverRenewals
from fedauc.coordinator.monitoring.health import MemberBits, decode_member_bits
from fedauc.coordinator.workers.channel import Channel
from fedauc.coordinator.workers.fork_server import PID, ForkServer
from fedauc.coordinator.workers.message_batcher import MessageBatcher
from fedauc.coordinator.workers.worker import WorkerHeartbeat
from fedauc.errors import FedaucError, describe_error
from fedauc.pki.generation_pin import GenerationPin
from fedauc.process import run_concurrently
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.messages.worker_messages import (
    CoordinatorMessage,
    WorkerMessage,
)
from fedauc.timeouts import TIMEOUTS

logger = logging.getLogger(__name__)

MAX_IDLE_INTERVALS = 3  # In which a silent process neither runs nor waits for a core or a disk.
TOLERATED_SILENT_INTERVALS = 2
BUSY_TIMEOUT_SECONDS = 3.0
BUSY_TIMEOUTS_UNTIL_REPLACEMENT = 15
START_TIMEOUT_SECONDS = 3.0
RESTART_DELAY_SECONDS = 0.1
# A worker that ends this often within the window is in a crash loop.
CRASH_LOOP_COUNT, CRASH_LOOP_WINDOW_SECONDS = 3, 30.0
CRASH_LOOP_DELAY_SECONDS = 1.0
START_FAILURE = "cannot start"

_decode_worker_message = msgspec.msgpack.Decoder(WorkerMessage | WorkerHeartbeat).decode


@dataclass
class _Silence:
    """What a process has done since its last message."""

    interval_count: int = 0
    idle_interval_count: int = 0  # Consecutive.
    busy_seconds: float = 0.0  # CPU time and disk waits. Waiting for a core does not count.
    cpu_seconds: float | None = None

    def add_interval(self, process: psutil.Process) -> None:
        self.interval_count += 1
        if self.interval_count <= TOLERATED_SILENT_INTERVALS:
            return
        previous, self.cpu_seconds = self.cpu_seconds, sum(process.cpu_times()[:2])
        seconds = 0.0 if previous is None else self.cpu_seconds - previous
        status = process.status()
        if status == psutil.STATUS_DISK_SLEEP:
            seconds = TIMEOUTS.health_interval_seconds
        self.busy_seconds += min(seconds, TIMEOUTS.health_interval_seconds)
        is_idle = not seconds and status != psutil.STATUS_RUNNING
        self.idle_interval_count = self.idle_interval_count + 1 if is_idle else 0


@dataclass
class _Slot:
    """The current and earlier workers of one index."""

    channel: Channel | None = None
    absence_time: float | None = field(default_factory=time.monotonic)  # None while one listens.
    silence: _Silence = field(default_factory=_Silence)
    heartbeat: WorkerHeartbeat = field(
        default_factory=lambda: WorkerHeartbeat(0, MemberBits(0, 0).encode_bits())
    )
    exit_times: deque[float] = field(default_factory=lambda: deque(maxlen=CRASH_LOOP_COUNT))
    start_failure_count: int = 0  # Of the attempts since the last heartbeat.
    cause: str = ""  # Of the last failure.

    def is_in_crash_loop(self) -> bool:
        start_time = time.monotonic() - CRASH_LOOP_WINDOW_SECONDS
        return len(self.exit_times) == CRASH_LOOP_COUNT and self.exit_times[0] > start_time


class WorkerPool:
    def __init__(
        self,
        fork_server: ForkServer,
        pin: GenerationPin,
        worker_count: int,
        on_messages: Callable[[int, list[WorkerMessage]], None],
        on_start: Callable[[int], None],
    ) -> None:
        """Messages to a worker are dropped until `on_start` is called with its index."""
        self.pids: dict[int, int] = {}
        self.on_contact: Callable[[Contact], None] = lambda contact: None
        self._fork_server, self._pin, self._generation = fork_server, pin, pin.generation
        self._slots = [_Slot() for _ in range(worker_count)]
        self._batcher = MessageBatcher(on_messages)
        self._on_start = on_start
        self._busy_timeout_seconds = BUSY_TIMEOUT_SECONDS

    def send(
        self, worker_indexes: Sequence[int], message: CoordinatorMessage | DeliverRenewals
    ) -> None:
        frame = encode_message(message)
        for worker_index, slot in enumerate(self._slots):
            if slot.channel and worker_index in worker_indexes:
                slot.channel.send(frame)

    def describe_unavailability(self) -> str:
        """Return why these workers cannot complete a round, or "" if they can."""
        for index, slot in enumerate(self._slots):
            if slot.start_failure_count >= CRASH_LOOP_COUNT:
                return f"its worker {index} {START_FAILURE}: {slot.cause}"
            if slot.is_in_crash_loop():
                return f"its worker {index} exits repeatedly: {slot.cause}"
            if slot.absence_time and time.monotonic() - slot.absence_time > START_TIMEOUT_SECONDS:
                return f"its worker {index} has not started" + (slot.cause and f": {slot.cause}")
            if slot.silence.busy_seconds > self._busy_timeout_seconds:
                return f"its worker {index} does not respond"
        return ""

    def get_failure_cause(self, worker_index: int) -> str:
        return self._slots[worker_index].cause

    def is_listening(self) -> bool:
        """Return whether every current worker has sent a heartbeat, which follows its `listen`."""
        return all(slot.absence_time is None for slot in self._slots)

    def count_members(self) -> int:
        return sum(slot.heartbeat.member_count for slot in self._slots)

    def get_member_bits(self) -> MemberBits | None:
        """Return the connected members, or None if a heartbeat is out of date."""
        heard_bits = recent_bits = 0
        unlisted: dict[str, bool] = {}
        for slot in self._slots:
            is_silent = slot.silence.interval_count > TOLERATED_SILENT_INTERVALS
            if is_silent or slot.absence_time or slot.is_in_crash_loop():
                return None
            bits = decode_member_bits(slot.heartbeat.member_bits)
            heard_bits |= bits.heard
            recent_bits |= bits.recent
            unlisted |= bits.unlisted
        return MemberBits(heard_bits, recent_bits, unlisted)

    async def run(self) -> None:
        await run_concurrently(*map(self._supervise_worker, range(len(self._slots))))

    async def _supervise_worker(self, worker_index: int) -> None:
        slot = self._slots[worker_index]
        while True:
            pid = 0
            try:
                pid, channel_socket = await self._start_worker(slot)
                cause = "it has exited"
                if not await self._monitor_worker(worker_index, pid, channel_socket):
                    pid, cause = 0, "it stopped responding, and is killed"
                slot.exit_times.append(time.monotonic())
            except (OSError, FedaucError) as error:
                cause = describe_error(error)
            was_started = slot.absence_time is None
            slot.absence_time = slot.absence_time or time.monotonic()
            await asyncio.sleep(
                RESTART_DELAY_SECONDS
            )  # The fork server reports a signal meanwhile.
            slot.cause = self._fork_server.failures.find_cause(pid) or cause
            slot.start_failure_count += not was_started
            event = "has ended" if was_started else START_FAILURE
            logger.warning("worker %d %s: %s", worker_index, event, slot.cause)
            if slot.is_in_crash_loop() or slot.start_failure_count >= CRASH_LOOP_COUNT:
                await asyncio.sleep(CRASH_LOOP_DELAY_SECONDS)

    async def _start_worker(self, slot: _Slot) -> tuple[int, socket.socket]:
        """Replace the fork server and raise `FedaucError` if it does not answer."""
        server_process = self._fork_server.process
        with (
            # Any other error is this process's own, such as a lack of descriptors.
            suppress(ConnectionError, BlockingIOError, psutil.NoSuchProcess),
            self._fork_server.request_worker(self._generation) as channel_socket,
        ):
            reply = asyncio.create_task(
                asyncio.get_running_loop().sock_recv(channel_socket, PID.size)
            )
            try:
                await self._wait_while_responsive(slot, psutil.Process(server_process.pid), reply)
            finally:
                reply.cancel()
                await asyncio.wait([reply])
            if not reply.cancelled() and reply.result():
                return PID.unpack(reply.result())[0], channel_socket.dup()
        await asyncio.sleep(
            RESTART_DELAY_SECONDS
        )  # A failing server closes its socket, then exits.
        cause = self._fork_server.describe_failure(server_process)
        if self._fork_server.process is server_process:
            self._fork_server.replace_process()
        raise FedaucError(cause)

    async def _monitor_worker(
        self, worker_index: int, pid: int, channel_socket: socket.socket
    ) -> bool:
        """Return True once the worker has exited, or False if it stopped responding."""
        try:
            process = psutil.Process(pid)
        except psutil.NoSuchProcess:
            channel_socket.close()
            return True
        slot = self._slots[worker_index]
        closed: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def handle_frames(frames: list[memoryview]) -> None:
            if slot.channel is not channel:
                return
            self._busy_timeout_seconds = max(
                self._busy_timeout_seconds, 2 * slot.silence.busy_seconds
            )
            slot.silence, messages = _Silence(), []
            for message in map(_decode_worker_message, frames):
                if isinstance(message, WorkerHeartbeat):
                    slot.absence_time, slot.heartbeat, slot.start_failure_count = None, message, 0
                    for generation in message.other_generations:
                        self._pin.observe_generation(generation)
                    for contact in message.contacts:
                        self.on_contact(contact)
                else:
                    messages.append(message)
            self._batcher.add_messages(worker_index, messages)

        channel = Channel(handle_frames, lambda: closed.set_result(None))
        try:
            await channel.open_socket(channel_socket)
            slot.channel, self.pids[worker_index] = channel, process.pid
            self._on_start(worker_index)
            await self._wait_while_responsive(slot, process, closed)
            return closed.done() or not process.is_running()
        finally:
            slot.channel = None
            self._batcher.discard_messages(worker_index)
            with suppress(psutil.NoSuchProcess):
                process.kill()

    async def _wait_while_responsive(
        self, slot: _Slot, process: psutil.Process, future: asyncio.Future[Any]
    ) -> None:
        """Return when `future` is done, or when `process` has exited or hangs."""
        slot.silence = _Silence()
        # Intervals are counted, not timed, so that a paused replica does not blame its workers.
        with suppress(psutil.NoSuchProcess):
            while not future.done() and slot.silence.idle_interval_count < MAX_IDLE_INTERVALS:
                await asyncio.wait([future], timeout=TIMEOUTS.health_interval_seconds)
                slot.silence.add_interval(process)
                limit_seconds = BUSY_TIMEOUTS_UNTIL_REPLACEMENT * self._busy_timeout_seconds
                if slot.silence.busy_seconds > limit_seconds:
                    self._busy_timeout_seconds *= 2
                    return
