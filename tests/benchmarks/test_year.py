"""A year of the runbook on real processes, with a job every two weeks."""

import json
import subprocess
import sys
from pathlib import Path


def test_year_needs_only_the_manuals_commands_and_memory_stays_flat():
    command = [sys.executable, "-m", "benchmarks.faults.year", "--day-step", "14"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[-4000:]
    assert json.loads(result.stdout)["job_count"] == 28
