from fedauc.simulation.cluster.replica_disk import ReplicaDisk


def read_files(directory):
    return {path.name: path.read_text() for path in directory.rglob("*") if path.is_file()}


def test_rollback_restores_the_last_backup_and_wipe_keeps_the_credentials(tmp_path):
    directory = tmp_path / "replica"
    (directory / "log").mkdir(parents=True)
    (directory / "key.pem").write_text("key")
    disk = ReplicaDisk(directory, tmp_path / "backup")
    for content in ("a", "ab"):
        (directory / "log" / "1.segment").write_text(content)
        disk.back_up()
    for name in ("log/1.segment", "log/2.segment", "checkpoint"):
        (directory / name).write_text("newer")

    disk.roll_back()
    assert read_files(directory) == {"key.pem": "key", "1.segment": "ab"}
    (directory / "checkpoint").write_text("newer")
    disk.wipe()
    assert read_files(directory) == {"key.pem": "key"}
