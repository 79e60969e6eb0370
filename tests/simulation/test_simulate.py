"""End-to-end tests: `fedauc simulate` as a user runs it, with real processes."""

import json
import os
import shutil
import signal
import subprocess
import sys
import uuid
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w
from sklearn.metrics import roc_auc_score

from fedauc.client.model_file import load_model
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import count_member_rows
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.simulation import runner
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.simulation.cluster import local_members
from fedauc.simulation.cluster.faults import ROLLBACK_VERSION_COUNT
from fedauc.simulation.processes import watchdog
from fedauc.simulation.run_directory import CLUSTER_DIRECTORY
from fedauc.simulation.scenario import ACTIONS_BY_TARGET
from fedauc.simulation.settings import SimulationSettings
from tests.support import wait_until

MEMBER_COUNT = 12
TIMEOUT_SECONDS = 600
SMALL_JOB = {"positive_batch_rows": 1000, "negative_batch_rows": 2000}
USER_ATTACK = """
from fedauc.protocol.member_messages import Update
from fedauc.simulation.attacks.interface import Attack

class Truncate(Attack):
    def change_message(self, message):
        if isinstance(message, Update):
            return [Update(message.job_id, message.base_version, b"short")]
        return [message]

class Withhold(Attack):
    def change_message(self, message):
        return [] if isinstance(message, Update) else [message]
"""


@pytest.fixture(scope="module")
def source_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("consortium")
    settings = SyntheticSettings(
        member_count=MEMBER_COUNT, row_count=30_000, fraud_rate=0.1, holdout_row_counts=(300, 1500)
    )
    write_consortium(directory, settings)
    return directory


@pytest.fixture
def simulation(source_directory, tmp_path):
    shutil.copytree(source_directory, tmp_path / "data")
    return Simulation(tmp_path)


class Simulation:
    def __init__(self, directory):
        self.directory = directory
        self.holdout_path = directory / "data" / "holdout.parquet"
        self.member_paths = sorted((directory / "data" / "members").iterdir())
        self.output_directory = directory / "run"
        self.marker = uuid.uuid4().hex  # Inherited by every process of this simulation.

    def start(self, *options, replica_count=1, round_count=8, job=None, scenario=None):
        (self.directory / "job.toml").write_text(tomli_w.dumps(SMALL_JOB | (job or {})))
        (self.directory / "scenario.toml").write_text(tomli_w.dumps(scenario or {}))
        command = (
            f"-m fedauc simulate data --output run --job job.toml --scenario scenario.toml "
            f"--replicas {replica_count} --rounds {round_count} --member-processes 2"
        )
        return subprocess.Popen(
            [sys.executable, *command.split(), *options],
            cwd=self.directory,
            env=os.environ | {"SIMULATION_MARKER": self.marker},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run(self, *options, expected_status=0, **settings):
        """Return the standard error output."""
        with self.start(*options, **settings) as process:
            try:
                _, output = process.communicate(timeout=TIMEOUT_SECONDS)
            finally:
                process.kill()
        assert process.returncode == expected_status, output
        assert "Traceback" not in output
        assert self.list_processes() == []
        self.assert_outputs_are_recorded()
        return output

    def assert_outputs_are_recorded(self):
        """Otherwise the next run would refuse the directory."""
        paths = filter(Path.is_file, self.output_directory.glob("cluster/**/*"))
        if names := {str(path.relative_to(self.output_directory)) for path in paths}:
            assert names <= json.loads((self.output_directory / ".fedauc-run").read_text()).keys()

    def run_to_error(self, *options, **settings):
        """Return the one error message of a failed run."""
        lines = self.run(*options, expected_status=1, **settings).splitlines()
        assert [line for line in lines if line.startswith("error: ")] == lines[-1:]
        return lines[-1]

    def read_report(self):
        return json.loads((self.output_directory / "report.json").read_text())

    def read_events(self, kind):
        lines = (self.output_directory / "history.jsonl").read_text().splitlines()
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def list_processes(self):
        processes = []
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                if process.environ().get("SIMULATION_MARKER") == self.marker:
                    processes.append(process)
        return processes


def rewrite_table(path, change):
    pq.write_table(change(pq.read_table(path)), path)


def rewrite_labels(path, change):
    def replace_column(table):
        labels = pa.array(change(table["label"].to_numpy().astype(np.int64)))
        return table.set_column(table.column_names.index("label"), "label", labels)

    rewrite_table(path, replace_column)


def test_outputs_are_consistent(simulation):
    job = {"straggler_timeout_seconds": 120, "load_timeout_seconds": 120}
    simulation.run("--audit", job=job, round_count=20)
    report = simulation.read_report()
    model_path = simulation.output_directory / "model.safetensors"
    weights = load_model(model_path).weights
    versions = report["versions"]
    assert (report["member_count"], report["violations"], report["faults"]) == (12, [], [])
    assert [version["version"] for version in versions] == list(range(1, 21))
    assert {version["participant_count"] for version in versions} == {MEMBER_COUNT}
    seconds = [version["seconds"] for version in versions]
    assert seconds == sorted(seconds) and seconds[0] > 0
    assert 0 < report["peak_leader_memory_bytes"] < report["peak_memory_bytes"]
    assert report["download_bytes_per_member_round"] > len(weights) / 2  # Sent as bfloat16.
    assert len(simulation.read_events("UpdateSent")) == 20 * MEMBER_COUNT
    assert versions[-1]["digest"][:8] in (simulation.output_directory / "report.html").read_text()

    scores_path = simulation.directory / "scores.parquet"
    arguments = ["predict", model_path, simulation.holdout_path, "--output", scores_path]
    subprocess.run([sys.executable, "-m", "fedauc", *arguments], check=True)
    holdout = read_holdout(simulation.holdout_path, "label", FeatureSettings())
    is_report, scores = holdout.row_hashes >= 2**63, pq.read_table(scores_path)["score"].to_numpy()
    auc = roc_auc_score(holdout.labels[is_report], scores[is_report])
    assert auc == pytest.approx(versions[-1]["holdout_auc"], abs=1e-4) and auc > 0.7


def test_every_fault_happens_at_its_version_and_the_job_finishes(simulation):
    kinds = [(action, target) for target, items in ACTIONS_BY_TARGET.items() for action in items]
    kinds = [kind for kind in kinds if kind[1] != "worker-host"]
    faults = [
        {"at_version": 6 + 3 * index, "action": action, "target": target, "duration_seconds": 0.8}
        | ({"fraction": 0.25} if target == "members" else {})
        for index, (action, target) in enumerate(kinds)
    ]
    round_count = faults[-1]["at_version"] + 4
    scenario = {"replica_round_trip_ms": 2, "fault": faults}
    job = {"quorum_fraction": 1.0}
    simulation.run(
        "--workers=2", replica_count=3, round_count=round_count, job=job, scenario=scenario
    )

    report = simulation.read_report()
    assert report["is_audited"] and report["violations"] == []
    assert [version["version"] for version in report["versions"]] == [*range(1, round_count + 1)]
    assert [(record["action"], record["target"]) for record in report["faults"]] == kinds
    for record, fault in zip(report["faults"], faults, strict=True):
        assert record["version"] - fault["at_version"] in (0, 1)
        expected_count = {"majority": 2, "all": 3, "members": 0}.get(fault["target"], 1)
        assert len(record["replicas"]) == expected_count
    killed_leader = report["faults"][0]["replicas"][0]
    assert report["versions"][5]["leader"] == killed_leader
    assert report["election_count"] >= 4  # The leader is killed, wiped and rolled back, then all.

    starts = Counter(event["member"] for event in simulation.read_events("MemberStarted"))
    assert sorted(starts.values()) == [1] * 9 + [2] * 3
    updates = simulation.read_events("UpdateSent")
    payloads = {(e["member"], e["base_version"], e["mask_key"], e["digest"]) for e in updates}
    equivocators = {
        name for (name, *_), count in Counter(p[:3] for p in payloads).items() if count > 1
    }
    assert equivocators == set(report["faults"][-1]["members"])


def test_job_finishes_with_every_member_while_worker_hosts_fail(simulation):
    kinds = [(action, "worker-host") for action in ("kill", "pause", "partition")]
    kinds += [("kill", "leader"), ("rollback", "worker-host"), ("wipe", "worker-host")]
    faults = [
        {"at_version": 2 + 2 * index, "action": action, "target": target, "duration_seconds": 2.0}
        for index, (action, target) in enumerate(kinds)
    ]
    job, scenario = {"quorum_fraction": 1.0}, {"fault": faults}
    simulation.run("--worker-hosts=1", replica_count=3, round_count=15, job=job, scenario=scenario)

    report = simulation.read_report()
    assert report["is_audited"] and report["violations"] == []
    assert [version["participant_count"] for version in report["versions"]] == [MEMBER_COUNT] * 15
    assert [(record["action"], record["target"]) for record in report["faults"]] == kinds


def test_rollback_of_a_replica_that_was_faulty_during_its_backup(simulation):
    backup_version = 2
    faults = [
        {"at_version": backup_version, "action": "pause", "target": "all"},
        {
            "at_version": backup_version + ROLLBACK_VERSION_COUNT,
            "action": "rollback",
            "target": "follower",
        },
    ]
    scenario = {"fault": [fault | {"duration_seconds": 0.8} for fault in faults]}
    simulation.run(replica_count=3, round_count=12, scenario=scenario)
    report = simulation.read_report()
    assert (len(report["faults"]), report["violations"]) == (2, [])


def test_delays_and_attacks_apply_and_a_missed_fault_fails_the_run(simulation):
    (simulation.directory / "user_attack.py").write_text(USER_ATTACK)
    scenario = {
        "round_trip_ms": 60,
        "slow": [{"members": ["member_0003"], "delay_seconds": 0.5}],
        "hostile": [
            {"members": ["member_0001"], "attacks": ["malformed"], "start_version": 3},
            {"members": ["member_0002"], "attacks": ["user_attack:Truncate"]},
        ],
        "fault": [{"at_version": 50, "action": "kill", "target": "leader"}],
    }
    message = simulation.run_to_error(round_count=12, scenario=scenario)
    assert message == "error: a scheduled fault did not happen: kill leader at version 50"
    report = simulation.read_report()
    assert (report["state"], report["violations"]) == ("finished", [])
    assert {"member_0001", "member_0002"} <= set(report["excluded_members"])
    assert report["exclusions"]["member_0001"]["first_version"] >= 4
    assert "5 bytes" in report["exclusions"]["member_0002"]["reason"]

    def compute_min_update_interval(member):
        times = [e["time"] for e in simulation.read_events("UpdateSent") if e["member"] == member]
        return np.diff(times).min()

    assert compute_min_update_interval("member_0000") > 0.055
    assert compute_min_update_interval("member_0003") > 0.55


def test_members_with_bad_or_empty_files_do_not_stop_the_job(simulation):
    paths = sorted(simulation.member_paths, key=lambda path: path.stat().st_size)
    column = pq.read_schema(paths[0]).names[1]
    rewrite_table(paths[0], lambda table: table.drop_columns(column))
    rewrite_labels(paths[1], lambda labels: labels + 2)
    rewrite_table(paths[2], lambda table: table.slice(0, 0))
    output = simulation.run()
    report = simulation.read_report()
    declines = report["declined_members"]
    assert declines.keys() == {paths[0].stem, paths[1].stem}
    assert repr(column) in declines[paths[0].stem] and "'label'" in declines[paths[1].stem]
    assert [output.count(reason) for reason in declines.values()] == [1, 1]
    assert set(report["missing_members"]) == declines.keys()
    statuses = {member["name"]: member["status"] for member in report["members"]}
    assert [statuses[path.stem] for path in paths[:3]] == ["declined", "declined", "participated"]
    assert len(report["versions"]) == 8 and report["violations"] == []


def test_column_that_no_member_has_gives_one_message(simulation):
    rewrite_table(
        simulation.holdout_path,
        lambda table: table.append_column("velocity", pa.array(np.sin(np.arange(len(table))))),
    )
    message = simulation.run_to_error()
    assert "12 declined the job" in message and "'velocity'" in message
    assert not (simulation.output_directory / "model.safetensors").exists()


def test_one_class_holdout_gives_one_message(simulation):
    rewrite_labels(simulation.holdout_path, np.zeros_like)
    assert "AUC needs both classes" in simulation.run_to_error()


def test_consortium_without_fraud_gives_one_message(simulation):
    for path in simulation.member_paths:
        rewrite_labels(path, np.zeros_like)
    assert "no member with fraud rows" in simulation.run_to_error()
    assert simulation.read_report()["versions"] == []


@pytest.mark.parametrize(
    ("attack", "reason"),
    [
        ("user_attack:Withhold", "waiting for connected members:"),
        ("malformed", "every member has answered, but there are"),
    ],
)
def test_job_without_a_possible_quorum_ends_with_the_reason(simulation, attack, reason):
    (simulation.directory / "user_attack.py").write_text(USER_ATTACK)
    scenario = {"hostile": [{"fraction": 0.5, "attacks": [attack]}]}
    message = simulation.run_to_error("--stall-timeout=8", scenario=scenario)
    assert f"{reason} updates from 6 of 12 members; 8 are required" in message
    assert simulation.read_report()["violations"] == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_even_if_a_replica_is_paused(simulation, signal_number):
    def has_paused_process():
        assert process.poll() is None
        with suppress(psutil.NoSuchProcess):
            return any(p.status() == psutil.STATUS_STOPPED for p in simulation.list_processes())

    fault = {"at_version": 1, "action": "pause", "target": "all", "duration_seconds": 3600}
    with simulation.start(scenario={"fault": [fault]}) as process:
        try:
            wait_until(has_paused_process, TIMEOUT_SECONDS)
            process.send_signal(signal_number)
            assert process.wait(TIMEOUT_SECONDS) != 0
        finally:
            process.kill()
        if signal_number == signal.SIGKILL:
            wait_until(lambda: not simulation.list_processes(), TIMEOUT_SECONDS)
        assert simulation.list_processes() == []
        assert "Traceback" not in process.stderr.read()


def test_file_in_the_working_directory_does_not_replace_a_library(simulation, monkeypatch):
    monkeypatch.chdir(simulation.directory)
    for name in "secrets", "signal":
        (simulation.directory / f"{name}.py").write_text("open('imported', 'w').close()")
    (simulation.directory / "scenario.toml").write_text("replica_round_trip_ms = 1")
    with suppress(FedaucError):
        run_in_process(simulation, replica_count=1, scenario_path=Path("scenario.toml"))
    assert not Path("imported").exists()
    assert simulation.read_report()["state"] == "finished"


def test_replica_that_exits_after_the_job_fails_the_run(simulation, monkeypatch):
    check_promotions = runner._Simulation._check_promotions

    async def kill_follower_after_promotions(self):
        await check_promotions(self)
        statuses = await self._cluster.wait_until_healthy(0)
        follower_id = next(id_ for id_, status in statuses.items() if not status.is_serving)
        self._cluster.groups[follower_id].send_signal(signal.SIGKILL)
        self._cluster.groups[follower_id].process.wait()

    monkeypatch.setattr(runner._Simulation, "_check_promotions", kill_follower_after_promotions)
    monkeypatch.setattr(watchdog, "CHECK_SECONDS", 3)  # No short wait notices the exit by chance.
    problems = run_in_process(simulation, replica_count=3).list_problems()
    assert any("exited with status -9" in problem for problem in problems)


def test_staged_job_of_members_that_were_counted_on_processes(simulation, monkeypatch):
    monkeypatch.setattr(local_members, "MIN_FORKING_FILE_COUNT", 1)
    monkeypatch.setattr(local_members, "FILES_PER_TASK", 5)
    monkeypatch.setattr(local_members, "MAX_READER_COUNT", 2)
    report = run_in_process(simulation, replica_count=1, stage_ahead_seconds=0.1)
    assert report.list_problems() == [] and report.staging_seconds > 0.1
    roster = load_roster(simulation.output_directory / CLUSTER_DIRECTORY / "deployment/operator")
    assert [member.row_ceilings for member in roster.members.values()] == [
        compute_row_ceilings(count_member_rows(path, "label")) for path in simulation.member_paths
    ]


def run_in_process(simulation, **options):
    directories = simulation.directory / "data", simulation.output_directory
    settings = SimulationSettings(*directories, round_count=2, member_process_count=1, **options)
    return runner.run_simulation(settings)
