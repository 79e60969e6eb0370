import shutil
from contextlib import suppress

import pytest

from fedauc.coordinator.monitoring.disk_guard import BALLAST_NAME
from fedauc.data.errors import DataError
from fedauc.errors import FedaucError
from fedauc.simulation.run_directory import RunDirectoryError, claim_run_directory
from fedauc.simulation.runner import run_simulation
from fedauc.simulation.settings import SimulationSettings


def test_second_run_removes_only_the_first_runs_outputs(tmp_path):
    (tmp_path / "notes.txt").write_text("kept")
    with claim_run_directory(tmp_path):
        (tmp_path / "report.json").write_text("{}")
        (tmp_path / "cluster" / "replica-0.log").write_text("old")
    with claim_run_directory(tmp_path):
        names = {path.name for path in tmp_path.rglob("*")}
    assert names == {".fedauc-run", "cluster", "notes.txt"}


def test_users_file_with_an_output_name_is_not_replaced(tmp_path):
    (tmp_path / "model.safetensors").write_text("production model")
    with pytest.raises(RunDirectoryError, match="not written by"), claim_run_directory(tmp_path):
        pass
    assert (tmp_path / "model.safetensors").read_text() == "production model"


def test_concurrent_run_is_refused(tmp_path):
    with claim_run_directory(tmp_path):
        (tmp_path / "history.jsonl").touch()
        with pytest.raises(RunDirectoryError, match="another"), claim_run_directory(tmp_path):
            pass
        assert (tmp_path / "history.jsonl").exists()


def test_wrong_label_keeps_the_previous_model(tmp_path):
    (tmp_path / "members").mkdir()
    for name in ("holdout.csv", "members/bank.csv"):
        (tmp_path / name).write_text("amount,is_fraud\n1,0\n2,1\n")
    model_path = tmp_path / "run" / "model.safetensors"
    with claim_run_directory(model_path.parent):
        model_path.touch()
    with pytest.raises(DataError, match="`label` in the job file"):
        run_simulation(SimulationSettings(tmp_path, model_path.parent))
    assert model_path.exists()


def write_run(directory):
    with claim_run_directory(directory):
        for name in ("model.safetensors", "report.json", "cluster/replica-0.log"):
            (directory / name).write_text("old")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "name",
    ["model.safetensors", "history.jsonl", "cluster/replica-0.log", "cluster/operator/ca-key.pem"],
)
def test_file_that_a_user_wrote_after_a_run_is_not_deleted(tmp_path, name):
    write_run(tmp_path)
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("new")
    expected = read_files(tmp_path)
    with pytest.raises(RunDirectoryError, match=name):
        write_run(tmp_path)
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize(
    "name",
    [
        "notes.txt",
        "replica-0.copy.log",
        "saved/model.safetensors",
        "deployment/notes.txt",
        "deployment/operator/job.toml",
        "deployment/replicas/0/log/notes.txt",
        "deployment/replicas/0.copy/key.pem",
        "deployment/members/other/key.pem",
        "backups/0/notes.txt",
    ],
)
def test_file_that_a_user_wrote_during_a_run_is_not_deleted(tmp_path, name):
    with claim_run_directory(tmp_path):
        (path := tmp_path / "cluster" / name).parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    with suppress(RunDirectoryError):
        write_run(tmp_path)
    assert path.exists()


def test_directory_of_a_simulated_member_is_replaced(tmp_path):
    with claim_run_directory(tmp_path, ["bank [1]"]):
        (path := tmp_path / "cluster/deployment/members/bank [1]/key.pem").parent.mkdir(
            parents=True
        )
        path.touch()
    write_run(tmp_path)
    assert not path.exists()


def test_run_after_a_killed_run_keeps_its_cluster_directory(tmp_path):
    with claim_run_directory(tmp_path / "running"):
        shutil.copytree(tmp_path / "running", tmp_path / "killed")
    (tmp_path / "killed/cluster/notes.txt").write_text("kept")
    write_run(tmp_path / "killed")
    assert [path.read_text() for path in tmp_path.rglob("notes.txt")] == ["kept"]


@pytest.mark.parametrize(
    ("replica_count", "files", "message"),
    [
        (2, {}, "1, 3 or 5 replicas"),
        (1, {"members/a\tb.csv": "amount,label\n1,0\n"}, "printable"),
        (1, {"holdout.csv": "amount,label\n1,0\n2,0\n"}, "both classes"),
        (1, {"job.toml": "[features]\nignore = ['absent']"}, "'absent' is missing"),
        (1, {"job.toml": "rounds = 5\nboosting_rounds = 10"}, "leaves the network none"),
        (1, {"job.toml": "reference_fraction = 0\nboosting_rounds = 10"}, "too few reference"),
        (1, {"job.toml": "[model]\nmodule = 'absent:create'"}, "absent"),
        (1, {"scenario.toml": "[[hostile]]\nfraction = 1.0\nattacks = ['absent:A']"}, "absent"),
    ],
)
def test_invalid_input_keeps_the_previous_outputs(tmp_path, replica_count, files, message):
    (tmp_path / "members").mkdir()
    table = "amount,label\n" + "".join(f"{index * 1.37},{index % 2}\n" for index in range(400))
    valid_files = {
        "holdout.csv": table,
        "members/a.csv": table,
        "job.toml": "",
        "scenario.toml": "",
    }
    for name, text in (valid_files | files).items():
        (tmp_path / name).write_text(text)
    write_run(tmp_path / "run")
    expected = read_files(tmp_path / "run")
    settings = SimulationSettings(
        tmp_path,
        tmp_path / "run",
        replica_count=replica_count,
        job_path=tmp_path / "job.toml",
        scenario_path=tmp_path / "scenario.toml",
    )
    with pytest.raises(FedaucError, match=message):
        run_simulation(settings)
    assert read_files(tmp_path / "run") == expected


def test_ballast_of_a_simulated_replica_is_replaced(tmp_path):
    with claim_run_directory(tmp_path):
        (directory := tmp_path / "cluster/deployment/replicas/0").mkdir(parents=True)
        (directory / BALLAST_NAME).touch()
    write_run(tmp_path)
    assert not directory.exists()
