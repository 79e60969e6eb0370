"""Screening of unusual honest members, with real processes."""

import json
import subprocess
import sys

from testing.optional_tables import write_optional_tables


def test_fraud_unit_without_an_optional_column_is_not_excluded(tmp_path):
    write_optional_tables(tmp_path, "number", missing_share=0.01)
    (tmp_path / "job.toml").write_text('rounds = 8\nfeatures.optional = ["device"]')
    options = "--output run --job job.toml --replicas 1 --member-processes 1"
    command = [sys.executable, "-m", "fedauc", "simulate", ".", *options.split()]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=600)
    assert json.loads((tmp_path / "run" / "report.json").read_text())["exclusions"] == {}
