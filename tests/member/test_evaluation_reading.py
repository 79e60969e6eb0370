"""An evaluation whose files change, or whose job ends, while the member reads them."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from fedauc.client.scoring.scorer import Scorer
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.protocol.compressed_spec import compress_spec
from fedauc.protocol.member_messages import Assignment, Leadership, Reply, RoundModel
from tests.member.evaluating_bank import EvaluatingBank, create_model, create_task, draw_day
from tests.transport.support import run_in_loop

DAY_COUNTS = np.array([60, 340])


@pytest.fixture
def trained(tmp_path):
    """Return a bank with one trained and three new files, and its model."""
    generator, bank = np.random.default_rng(1), EvaluatingBank(tmp_path / "bank")
    bank.write_file("0.parquet", draw_day(generator))
    bank.join_job(model := create_model(tmp_path))
    for day in 1, 2, 3:
        bank.write_file(f"{day}.csv", draw_day(generator))
    return bank, model


def call_before_scoring(monkeypatch, callback):
    compute_scores = Scorer.compute_scores

    def call_and_compute_scores(*arguments):
        callback()
        return compute_scores(*arguments)

    monkeypatch.setattr(Scorer, "compute_scores", call_and_compute_scores)


@pytest.mark.parametrize("name", ["1.csv", "2.csv", "3.csv"])
def test_file_that_an_export_renames_is_read_again(trained, monkeypatch, name):
    bank, model = trained
    path = bank.directory / "data" / name
    call_before_scoring(monkeypatch, lambda: path.exists() and path.rename(path.with_stem("new")))
    assert bank.count_rows(model) == tuple(3 * DAY_COUNTS)


@pytest.mark.parametrize(("append_count", "day_count"), [(1, 3), (100, 2)])
def test_changed_file_is_read_once_more(trained, monkeypatch, append_count, day_count):
    bank, model = trained
    path, indexes = bank.directory / "data/1.csv", iter(range(append_count))
    lines = path.read_text().splitlines(keepends=True)

    def append_row():
        if next(indexes, None) is not None:
            with path.open("a") as file:
                file.write(lines[-1])  # It repeats an ID, so the counts stay the same.

    call_before_scoring(monkeypatch, append_row)
    assert bank.count_rows(model) == tuple(day_count * DAY_COUNTS)


@run_in_loop
async def test_member_stops_reading_when_the_evaluation_ends(trained, tmp_path, monkeypatch):
    """The next job loads its rows only after that."""
    bank, model = trained
    create_deployment(tmp_path / "deployment", [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path / "deployment", [("bank", None)])
    config = load_member_config(tmp_path / "deployment/members/bank")
    config.data = str(bank.directory / "data")
    loop, has_started, may_continue = asyncio.get_running_loop(), asyncio.Event(), threading.Event()
    calls = []

    def pause_scoring():
        calls.append(loop.call_soon_threadsafe(has_started.set))
        may_continue.wait()

    call_before_scoring(monkeypatch, pause_scoring)
    plan, task = map(msgspec.msgpack.encode, [bank.create_plan(0), create_task(model, [1])])
    assignment = Assignment(2, "evaluation", "label", compress_spec(bank.spec), plan, "2")
    with ThreadPoolExecutor(1) as executor:
        member = Member(config, executor)
        try:
            member.handle_message(0, Leadership(1))
            member.handle_message(0, Reply(None, assignment, RoundModel(2, 0, b"", b"", task)))
            load_task = member._load_task
            await has_started.wait()
            member.handle_message(0, Reply(None, None, RoundModel(2, 0, b"", b"", None)))
            await asyncio.wait([load_task])
        finally:
            may_continue.set()
    assert len(calls) == 1
