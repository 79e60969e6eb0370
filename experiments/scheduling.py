"""Compare kernel scheduling settings for the processes of one running simulation.

    python experiments/scheduling.py DATA_DIR [simulate options]

The settings alternate every two seconds. See journal/decisions/round-speed.md.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

import psutil

CORES = sorted(os.sched_getaffinity(0))
WINDOW_SECONDS = 2


def configure_processes(processes, policy=os.SCHED_OTHER, cores=None, is_pinned=False):
    cores = cores or CORES
    for index, process in enumerate(processes):
        os.sched_setscheduler(process.pid, policy, os.sched_param(0))
        os.sched_setaffinity(process.pid, [cores[index % len(cores)]] if is_pinned else cores)


def count_versions(directory):
    logs = Path(directory).glob("cluster/*.log")
    return sum(path.read_text().count("committed a version") for path in logs)


def sum_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def compare_settings(simulation, directory):
    while count_versions(directory) < 20:
        time.sleep(0.5)
    tree = psutil.Process(simulation.pid).children(recursive=True)
    before = {process: sum_cpu_seconds([process]) for process in tree}
    time.sleep(1)
    busy = [process for process in tree if sum_cpu_seconds([process]) > before[process] + 0.05]
    members = [process for process in busy if "member_host" in " ".join(process.cmdline())]
    workers = [process for process in busy if "fork_server" in " ".join(process.cmdline())]
    batch = {"policy": os.SCHED_BATCH}
    settings = {
        "default": ({}, {}),
        "batch members": (batch, {}),
        "batch workers": ({}, batch),
        "batch both": (batch, batch),
        "pinned members": ({"is_pinned": True}, {}),
        "pinned both": ({"is_pinned": True}, {"is_pinned": True, "cores": CORES[::-1]}),
    }
    results = defaultdict(list)
    for name in 3 * list(settings):
        configure_processes(members, **settings[name][0])
        configure_processes(workers, **settings[name][1])
        start = count_versions(directory), time.monotonic()
        start_cpu = sum_cpu_seconds(members), sum_cpu_seconds(workers)
        time.sleep(WINDOW_SECONDS)
        round_count = count_versions(directory) - start[0]
        seconds = (
            time.monotonic() - start[1],
            sum_cpu_seconds(members) - start_cpu[0],
            sum_cpu_seconds(workers) - start_cpu[1],
        )
        results[name].append([1000 * value / round_count for value in seconds])
    for name, rows in results.items():
        gap, member_cpu, worker_cpu = map(median, zip(*rows, strict=True))
        print(f"{name}: {gap:.1f} ms, member CPU {member_cpu:.0f}, worker CPU {worker_cpu:.0f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory:
        options = [*sys.argv[1:], "--output", output_directory, "--rounds", "3000"]
        command = [sys.executable, "-m", "fedauc", "simulate", *options]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as simulation:
            try:
                compare_settings(simulation, output_directory)
            finally:
                simulation.terminate()
