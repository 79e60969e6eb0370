import pytest

from fedauc import process
from fedauc.cli.enroll import enroll_identity
from fedauc.cli.init import init_deployment
from fedauc.cli.member import run_member
from fedauc.errors import FedaucError


def test_second_member_on_a_directory_is_refused_until_the_first_has_stopped(tmp_path, monkeypatch):
    init_deployment(tmp_path, ["127.0.0.1"])
    enroll_identity(tmp_path, "bank")
    directory, running_services = tmp_path / "members/bank", []

    def start_second_member(service):
        service.close()
        assert not running_services, "two members run on one directory"
        running_services.append(service)
        with pytest.raises(FedaucError, match="locked by a running member"):
            run_member(directory, data="rows.csv")
        running_services.pop()

    monkeypatch.setattr(process, "run_service", start_second_member)
    for _ in range(2):
        run_member(directory, data="rows.csv")
