"""An earlier release's cluster is generation 0, from which every kind of change starts."""

import shutil
from functools import partial

import pytest

from fedauc.cli.reconfigure import reconfigure_replicas
from tests.upgrade import support


def reconfigure_fixture(root, **options):
    reconfigure_replicas(
        root / "deployment", timeout_seconds=support.TIMEOUT_SECONDS, yes=True, **options
    )


def assert_forced_generation_keeps_the_history(root):
    restore_cluster = partial(reconfigure_fixture, root, force=True)
    with support.run_fixture(root, restore_cluster) as client:
        assert client.get_generation().is_forced
        support.assert_history_is_unchanged(client, root)
        for version in support.read_expected(root)["scores"]:
            support.assert_version_exports(client, root, int(version))


@pytest.mark.parametrize("release", ["0.1.0", "0.4.0"])
def test_old_log_is_archived_and_restored_after_every_disk_is_deleted(release, tmp_path):
    root = support.extract_fixture(release, tmp_path)
    with support.run_fixture(root):
        reconfigure_fixture(root, archive=str(root / "archive"))
    for directory in root.glob("deployment/replicas/*"):
        shutil.rmtree(directory / "log")
        for name in "voter.json", "checkpoint":
            (directory / name).unlink(missing_ok=True)
    assert_forced_generation_keeps_the_history(root)


def test_recovery_that_began_under_0_4_0_ends_with_a_forced_generation(tmp_path):
    root = support.extract_fixture("0.4.0", tmp_path)
    for directory in root.glob("deployment/replicas/*"):
        shutil.rmtree(directory / "log")
    (root / "pending-recover/log").rename(root / "deployment/replicas/0/log")
    assert_forced_generation_keeps_the_history(root)
