import configparser
from pathlib import Path

import pytest


@pytest.mark.parametrize("role", ["coordinator", "worker", "member"])
def test_unit_survives_temporary_file_cleaning_and_the_oom_killer(role):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "deploy" / f"fedauc-{role}.service")
    service = unit["Service"]
    assert f"TMPDIR=%t/{service['RuntimeDirectory']}" in service["Environment"].split()
    assert service["OOMPolicy"] == "continue"
    writable_directory = None if role == "worker" else service["ExecStart"].split()[-1]
    assert service.get("ReadWritePaths") == writable_directory
