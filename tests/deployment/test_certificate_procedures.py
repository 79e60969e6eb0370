"""The code blocks of docs/operators/certificates.md, in their order, on a running cluster."""

import re
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from tempfile import mkdtemp

from fedauc.deployment.roster import load_roster
from fedauc.pki.certificates import Credentials
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

PAGE = (Path(__file__).parents[2] / "docs" / "operators" / "certificates.md").read_text()


def test_each_documented_command_has_its_documented_effect(tmp_path):
    blocks = {
        section.partition("\n")[0]: match.groups()
        for section in PAGE.split("\n## ")
        if (match := re.search(r"```(\w+)\n(.*?)```", section, re.DOTALL))
    }

    def run_section(heading):
        language, script = blocks.pop(heading)
        shell_script = f'fedauc() {{ {sys.executable} -m fedauc "$@"; }}\n{script}'
        command = (
            ["sh", "-ec", shell_script] if language == "sh" else [sys.executable, "-c", script]
        )
        subprocess.run(command, cwd=tmp_path, check=True)

    def send_directory(path="consortium/members/south-bank"):
        return Credentials((tmp_path / path).rename(mkdtemp(dir=tmp_path)))

    with run_cluster(tmp_path) as cluster:
        (tmp_path / "consortium").symlink_to(cluster.directory)
        run_section("Add a member or an operator")
        first = send_directory()
        run_section("Renew a certificate")
        renewed = send_directory()
        shutil.copy(first.directory / "key.pem", renewed.directory)
        assert not cluster.is_revoked(renewed) and not cluster.is_revoked(first)

        run_section("Replace a lost key")
        second = send_directory("south-bank-new")
        assert not cluster.is_revoked(first)
        wait_until(lambda: not cluster.is_revoked(second) and cluster.is_revoked(first))
        wait_until(partial(cluster.is_revoked, renewed))

        run_section("Revoke a name")
        wait_until(partial(cluster.is_revoked, second))
        run_section("Replace a stolen key")
        third = send_directory()
        assert not cluster.is_revoked(third) and cluster.is_revoked(second)

        run_section("Revoke as another operator")
        wait_until(partial(cluster.is_revoked, third))
        assert not load_roster(cluster.directory / "operator").allowlist.is_revoked(third.identity)
        cluster.run_command("job", "list").check_returncode()
        assert load_roster(cluster.directory / "operator").allowlist.is_revoked(third.identity)
    assert not blocks
