"""Measure the replicated log alone: one process per replica, real fsync, Unix sockets, no TLS.

Reports the disk's own append latency, commit latency, burst and catch-up throughput, and the start
time and memory of a replica with a long log.
"""

import argparse
import asyncio
import multiprocessing
import os
import shutil
import struct
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path

import numpy as np
import psutil
import uvloop

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import lock_directory
from fedauc.replication.service import LogService, bootstrap_log
from fedauc.replication.storage.store import LogStore, StoreLimits

ENTRY_BYTES = 500_000
INTERVAL_SECONDS = 0.04
FRAME_HEADER = struct.Struct("<BI")  # Sender, length.


class FrameReader(asyncio.BufferedProtocol):
    def __init__(self, receive: Callable[[int, bytes], None]) -> None:
        self.receive_message, self.sender_id = receive, None
        self.buffer, self.offset = bytearray(FRAME_HEADER.size), 0

    def get_buffer(self, size_hint: int) -> memoryview:
        return memoryview(self.buffer)[self.offset :]

    def buffer_updated(self, byte_count: int) -> None:
        self.offset += byte_count
        if self.offset == len(self.buffer):
            if self.sender_id is None:
                self.sender_id, length = FRAME_HEADER.unpack(self.buffer)
            else:
                self.receive_message(self.sender_id, self.buffer)
                self.sender_id, length = None, FRAME_HEADER.size
            self.buffer, self.offset = bytearray(length), 0


class Replica:
    def __init__(self, directory: Path, replica_id: int, replica_count: int) -> None:
        self.directory, self.replica_id, self.replica_count = directory, replica_id, replica_count
        self.transports: dict[int, asyncio.WriteTransport] = {}
        self.changed = asyncio.Event()
        self.log = LogService(
            directory / str(replica_id),
            "speed",
            replica_id,
            replica_count,
            self.send,
            self.changed.set,
        )

    def send(self, peer_id: int, data: bytes) -> None:
        if (transport := self.transports.get(peer_id)) and not transport.is_closing():
            transport.writelines([FRAME_HEADER.pack(self.replica_id, len(data)), data])

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        path = self.directory / f"{self.replica_id}.socket"
        await loop.create_unix_server(lambda: FrameReader(self.log.receive_message), str(path))
        await asyncio.gather(self.log.run(), self.connect_peers())

    async def connect_peers(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            for peer_id in set(range(self.replica_count)) - {self.replica_id}:
                if peer_id not in self.transports or self.transports[peer_id].is_closing():
                    path = str(self.directory / f"{peer_id}.socket")
                    with suppress(OSError):
                        connection = await loop.create_unix_connection(asyncio.Protocol, path)
                        self.transports[peer_id] = connection[0]
            await asyncio.sleep(0.02)

    async def wait_for_commit(self, index: int) -> None:
        while self.log.get_status().commit_index < index:
            self.changed.clear()
            await self.changed.wait()


def format_latencies(seconds: list[float]) -> str:
    median, p99, maximum = 1000 * np.percentile(seconds, [50, 99, 100])
    return f"median {median:.2f} ms, p99 {p99:.2f} ms, max {maximum:.2f} ms"


async def measure_commits(replica: Replica, entry_count: int) -> None:
    log, data, latencies = replica.log, os.urandom(ENTRY_BYTES), []
    term = log.get_status().term
    for _ in range(entry_count):
        start_time = time.perf_counter()
        await replica.wait_for_commit(log.propose_entry(data))
        latencies.append(time.perf_counter() - start_time)
        await asyncio.sleep(INTERVAL_SECONDS - latencies[-1])
    print(f"commit of 500 KB every 40 ms: {format_latencies(latencies)}")
    data = os.urandom(2_000_000)
    start_time = time.perf_counter()
    await replica.wait_for_commit(max(log.propose_entry(data) for _ in range(50)))
    print(f"burst of 50 entries of 2 MB: {time.perf_counter() - start_time:.2f} s")
    print(f"elections under load: {log.get_status().term - term}", flush=True)


def run_replica(
    directory: Path, replica_id: int, replica_count: int, entry_count: int, signal: Event
) -> None:
    """The leader measures commits and sets `signal`. With no `entry_count`, recovery sets it."""

    async def main() -> None:
        replica = Replica(directory, replica_id, replica_count)
        task = asyncio.create_task(replica.run())
        await replica.wait_for_commit(1)
        if entry_count and replica.log.get_status().role == "leader":
            await measure_commits(replica, entry_count)
            signal.set()
        elif not entry_count:
            signal.set()
        await task

    uvloop.run(main())


def measure_cluster(directory: Path, replica_count: int, entry_count: int) -> None:
    signal = multiprocessing.Event()

    def start_process(replica_id: int, entry_count: int) -> multiprocessing.Process:
        arguments = directory, replica_id, replica_count, entry_count, signal
        process = multiprocessing.Process(target=run_replica, args=arguments, daemon=True)
        process.start()
        return process

    for replica_id in range(replica_count):
        bootstrap_log(directory / str(replica_id), "speed", replica_id, replica_count)
    processes = [start_process(replica_id, entry_count) for replica_id in range(replica_count)]
    signal.wait()
    signal.clear()
    processes[-1].kill()
    processes[-1].join()
    shutil.rmtree(directory / str(replica_count - 1))
    start_time = time.perf_counter()
    processes[-1] = start_process(replica_count - 1, 0)
    signal.wait()
    megabytes = entry_count * ENTRY_BYTES / 1e6 + 100
    print(
        f"recovery of a wiped replica, {megabytes:.0f} MB: {time.perf_counter() - start_time:.2f} s"
    )
    for process in processes:
        process.kill()
        process.join()


def measure_disk(directory: Path, entry_count: int) -> None:
    data, latencies = os.urandom(ENTRY_BYTES), []
    with (directory / "plain").open("wb", buffering=0) as file:
        for _ in range(entry_count):
            start_time = time.perf_counter()
            file.write(data)
            os.fdatasync(file.fileno())
            latencies.append(time.perf_counter() - start_time)
            time.sleep(INTERVAL_SECONDS)
    print(f"plain append and fdatasync of 500 KB: {format_latencies(latencies)}")


def measure_long_log(directory: Path, entry_count: int) -> None:
    initial, data = records.create_metadata("speed", 0, 1), os.urandom(ENTRY_BYTES)
    with lock_directory(directory) as filesystem:
        store = LogStore(filesystem, initial, StoreLimits())
        for index in range(1, entry_count + 1):
            store.append_entry(1, b"%d" % index + data)
            if index % 10 == 0 or index == entry_count:
                for operation in store.take_batch():
                    operation()
                store.complete_batch()
            if index in (entry_count // 10, entry_count):
                print(
                    f"memory after {index} entries: {psutil.Process().memory_info().rss >> 20} MiB"
                )
        for path in directory.iterdir():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        start_time = time.perf_counter()
        store = LogStore(filesystem, initial, StoreLimits())
        print(f"start with {entry_count} entries, cold: {time.perf_counter() - start_time:.2f} s")
        latencies = []
        for index in np.random.default_rng(0).integers(1, entry_count + 1, 200).tolist():
            start_time = time.perf_counter()
            entry = store.read_part(index, "data")
            latencies.append(time.perf_counter() - start_time)
            if entry != b"%d" % index + data:
                raise SystemExit(f"entry {index} differs from what was appended")
        print(f"read of a random entry: {format_latencies(latencies)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="on the disk to measure")
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    parser.add_argument("--entries", type=int, default=500)
    parser.add_argument("--history-entries", type=int, default=20_000, help="0 skips the long log")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        measure_disk(Path(name), options.entries // 2)
        measure_cluster(Path(name), options.replicas, options.entries)
        if options.history_entries:
            measure_long_log(Path(name) / "long", options.history_entries)


if __name__ == "__main__":
    main()
