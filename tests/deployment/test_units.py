import configparser
from pathlib import Path

import pytest


def read_service(role):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "deploy" / f"fedauc-{role}.service")
    return unit["Service"]


@pytest.mark.parametrize("role", ["coordinator", "member"])
def test_unit_that_may_use_s3_has_an_optional_file_of_credentials(role):
    assert read_service(role).get("EnvironmentFile", "").startswith("-/etc/fedauc/")


@pytest.mark.parametrize("role", ["coordinator", "worker", "member"])
def test_unit_survives_temporary_file_cleaning_and_the_oom_killer(role):
    service = read_service(role)
    assert f"TMPDIR=%t/{service['RuntimeDirectory']}" in service["Environment"].split()
    assert service["OOMPolicy"] == "continue"
    writable_directory = None if role == "worker" else service["ExecStart"].split()[-1]
    assert service.get("ReadWritePaths") == writable_directory
