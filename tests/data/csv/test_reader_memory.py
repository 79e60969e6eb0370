"""The resident memory of the CSV reader does not grow with the file."""

import os
import subprocess
import sys

import numpy as np

COLUMN_COUNT, BLOCK_ROW_COUNT, BLOCK_COUNT = 400, 2000, 50
PROGRAM = r"""
import re, sys
import pyarrow as pa
from fedauc.data.batches.selection import Selection
from fedauc.data.tables.reading import Dataset

def read_peak_mebibytes():
    return int(re.findall(r"VmHWM:\s*(\d+)", open("/proc/self/status").read())[0]) >> 10

pa.set_cpu_count(8)
dataset = Dataset(sys.argv[1], ["x0"])
initial_peak = read_peak_mebibytes()
row_count = sum(map(len, dataset.read_batches(Selection(dataset.list_columns()))))
print(row_count, read_peak_mebibytes() - initial_peak)
"""


def test_parser_does_not_fragment_the_heap_of_the_system_allocator(tmp_path):
    rows = np.random.default_rng(0).normal(size=(BLOCK_ROW_COUNT, COLUMN_COUNT)).round(2)
    block = "".join(",".join(map(str, row)) + "\n" for row in rows.tolist())
    with (path := tmp_path / "rows.csv").open("w") as file:
        file.write(",".join(f"x{index}" for index in range(COLUMN_COUNT)) + "\n")
        file.writelines([block] * BLOCK_COUNT)
    environment = os.environ | {"ARROW_DEFAULT_MEMORY_POOL": "system"}  # As the command sets it.
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, path], env=environment)
    path.unlink()
    row_count, added_mebibytes = map(int, output.split())
    assert row_count == BLOCK_ROW_COUNT * BLOCK_COUNT and added_mebibytes < 600
