"""A member's consent, history, records and cache under write failures and concurrent edits."""

import asyncio
import errno
import json
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from itertools import groupby
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc import files, process
from fedauc.api import extend_consent
from fedauc.cli.enroll import enroll_identity
from fedauc.cli.init import init_deployment
from fedauc.cli.member import run_member
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.errors import FedaucError
from fedauc.files import hold_directory_lock
from fedauc.member import check, consent
from fedauc.member import member as member_module
from fedauc.member.consent import Consent, load_consent, save_consent
from fedauc.member.data_history import DataHistory, load_history, save_history
from fedauc.member.data_loader import DataLoader
from fedauc.member.sent_record import SentRecord
from fedauc.protocol.compressed_spec import compress_spec
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import (
    Assignment,
    Leadership,
    Receipt,
    Reply,
    RoundModel,
    Schema,
    Update,
    compute_payload_digest,
    encode_message,
)
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from testing.window_bank import ROW_COUNT, WindowBank
from tests.support import wait_until_async
from tests.transport.support import run_in_loop


class OfflineMember(member_module.Member):
    """Has no connections. Its trainer records each call, and raises `training_errors` in turn."""

    def __init__(self, config, bank):
        super().__init__(config)
        self.bank, self.reports, self.states_at_report = bank, [], []
        self.training_errors, self.trained_versions = [], []
        self.replicas.run = asyncio.Event().wait

    def send_message(self, replica_id, message):
        if isinstance(message, DataReport):
            self.states_at_report.append(self.read_state())
            self.reports.append(message)

    def create_trainer(self, assignment, rows):
        def compute_update(broadcast, version):
            if self.training_errors:
                raise self.training_errors.pop()
            self.trained_versions.append(version)

        return SimpleNamespace(compute_update=compute_update)

    def read_state(self):
        directory = self.config.directory
        return load_consent(directory).label, len(load_history(directory).jobs)

    def create_assignment(self, job_id=1):
        spec = self.bank.spec
        plan = MemberPlan(TrainingSettings(), spec.input_width, 0, 1, self.bank.row_limits)
        return Assignment(
            job_id, "job", "label", compress_spec(spec), encode_message(plan), str(job_id)
        )

    def start_job(self, job_id=1):
        model = RoundModel(job_id, 0, b"", b"", b"weights")
        self.handle_message(0, Reply(None, self.create_assignment(job_id), model))

    @asynccontextmanager
    async def run_in_background(self):
        task = asyncio.create_task(self.run())
        self.handle_message(0, Leadership(1))
        try:
            yield
        finally:
            task.cancel()


@pytest.fixture
def member(tmp_path, monkeypatch):
    for name in "LOAD_RETRY_SECONDS", "WRITE_RETRY_SECONDS", "PREPARATION_INTERVAL_SECONDS":
        monkeypatch.setattr(member_module, name, 0.02)
    create_deployment(tmp_path / "deployment", [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path / "deployment", [("bank", None)])
    config = load_member_config(tmp_path / "deployment/members/bank")
    config.data = str(tmp_path / "bank/data")
    return OfflineMember(config, WindowBank(tmp_path / "bank", day_count=2))


async def assert_condition_is_reached(get_result):
    with suppress(TimeoutError):
        await wait_until_async(get_result)
    assert get_result()


def read_events(directory):
    lines = [line for path in directory.glob("records/*") for line in path.read_text().splitlines()]
    assert all(line.count('"format_version"') == 1 and line.endswith("}") for line in lines)
    return list(map(json.loads, lines))


@contextmanager
def limit_file_size(byte_count):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@run_in_loop
async def test_pins_and_history_are_stored_before_the_first_message(member):
    async with member.run_in_background():
        member.start_job()
        await wait_until_async(lambda: member.reports)
    assert member.states_at_report == [("label", 1)]


@run_in_loop
async def test_failed_writes_are_retried(member):
    async with member.run_in_background():
        with limit_file_size(0):
            member.start_job()
            await wait_until_async(lambda: member.reports and member.reports[-1].findings)
        await assert_condition_is_reached(lambda: member.read_state() == ("label", 1))
        await assert_condition_is_reached(lambda: read_events(member.config.directory))
        await assert_condition_is_reached(lambda: [*member.config.directory.glob("trained/0*")])


@run_in_loop
async def test_pins_of_a_job_on_a_full_disk_outlast_a_restart(member, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(consent, "replace_file", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        async with member.run_in_background():
            member.start_job()
            await wait_until_async(lambda: member.reports)
    assert member.read_state() == (None, 0)
    async with OfflineMember(member.config, member.bank).run_in_background():
        await assert_condition_is_reached(lambda: member.read_state()[0] == "label")
    assert load_consent(member.config.directory).columns == member.bank.spec.column_names


@pytest.mark.parametrize("seed", range(5))
def test_records_are_whole_and_complete_after_short_writes(tmp_path, seed):
    record, generator = SentRecord(tmp_path), np.random.default_rng(seed)
    for version in range(30):
        with limit_file_size(int(generator.integers(200 * (version + 1)))):
            record.add_update(1, version, b"payload")
    record.add_update(1, 30, b"payload")
    assert [event["base_version"] for event in read_events(tmp_path)] == list(range(31))


@pytest.mark.parametrize("synced_count", [0, 2])
def test_records_are_whole_after_a_power_loss_has_torn_the_unsynced_line(tmp_path, synced_count):
    record, path = SentRecord(tmp_path), tmp_path / "records" / "job-000001.jsonl"
    for version in range(synced_count + 1):
        record.add_update(1, version, b"payload")
    *synced_lines, line = path.read_bytes().splitlines(keepends=True)
    for tail in line[:1], line[:-1], bytes(len(line)), line[:50] + bytes(50):
        path.write_bytes(b"".join([*synced_lines, tail]))
        SentRecord(tmp_path).add_decline(1, "reason")
        assert path.read_bytes().splitlines(keepends=True)[:-1] == synced_lines
        assert path.read_bytes().splitlines()[-1].count(b"{") == 1
        assert read_events(tmp_path)[-1]["event"] == "decline"


def test_unwritable_record_file_delays_only_its_own_job(tmp_path):
    record, blocked_path = SentRecord(tmp_path), tmp_path / "records" / "job-000001.jsonl"
    blocked_path.mkdir(parents=True)
    for job_id in 1, 2, 3:
        record.add_decline(job_id, "reason")
    assert len(list(blocked_path.parent.iterdir())) == 3
    blocked_path.rmdir()
    record.flush_lines()
    assert [path.read_text().count("\n") for path in blocked_path.parent.iterdir()] == [1, 1, 1]


def test_update_is_recorded_before_it_is_sent(member):
    recorded_events = []
    member.send_message = lambda *_: recorded_events.extend(read_events(member.config.directory))
    member._send_and_record(0, Update(1, 0, b"payload"))
    assert [event["event"] for event in recorded_events] == ["update"]


def test_record_is_synced_before_its_message_is_sent(member, monkeypatch):
    events, directory = [], member.config.directory
    monkeypatch.setattr("os.fdatasync", lambda _: events.append(len(read_events(directory))))
    monkeypatch.setattr("os.fsync", lambda _: events.append("directory"))
    member.send_message = lambda *_: events.append("sent")
    for version in range(2):
        member._send_and_record(0, Update(1, version, b"payload"))
    assert [key for key, _ in groupby(events)] == [1, "directory", "sent", 2, "sent"]


@pytest.mark.parametrize(("accepted", "status"), [(b"first", "accepted"), (b"other", "conflict")])
def test_conflict_with_an_own_copy_is_recorded_as_its_acceptance(tmp_path, accepted, status):
    record, digest = SentRecord(tmp_path), compute_payload_digest(accepted).hex()
    for payload in b"first", b"second":
        record.add_update(1, 0, payload)
    record.add_receipt(Receipt(1, 0, "conflict", compute_payload_digest(b"second"), digest))
    event = read_events(tmp_path)[-1]
    assert event["status"] == status
    assert event["digest" if status == "accepted" else "accepted_digest"] == digest


def test_concurrent_additions_to_the_consent_are_all_kept(member, monkeypatch):
    directory, columns = member.config.directory, ["a", "b", "c"]
    save_consent(directory, Consent(label="label", columns=[]))
    barrier = threading.Barrier(len(columns), timeout=0.5)

    def save_after_all_reads(*arguments):
        with suppress(threading.BrokenBarrierError):  # The lock keeps the others from reading.
            barrier.wait()
        save_consent(*arguments)

    monkeypatch.setattr(consent, "save_consent", save_after_all_reads)
    with hold_directory_lock(directory, RuntimeError()), ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda name: extend_consent(directory, columns=[name]), columns))
    assert sorted(load_consent(directory).columns) == columns


def test_label_that_is_allowed_before_the_first_job_is_an_addition(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    assert extend_consent(tmp_path, label="takeover").allows_label("label")
    bank.run_job()
    labels = ["label", "takeover", "other"]
    assert list(filter(load_consent(tmp_path).allows_label, labels)) == labels[:2]


@pytest.mark.parametrize("change", ["consent", "deletion"])
@run_in_loop
async def test_change_between_announcement_and_start_takes_effect(member, change):
    member.bank.fit_spec(optional=("risk",))
    async with member.run_in_background():
        member.handle_message(0, member.create_assignment())
        await member.prefetch.future
        if change == "consent":
            columns = [name for name in member.bank.spec.column_names if name != "risk"]
            save_consent(member.config.directory, Consent(columns=columns))
        else:
            member.bank.delete_oldest_day()
        member.start_job()
        await wait_until_async(lambda: member.reports)
    (report,) = member.reports
    expected = (["consent"], 2 * ROW_COUNT) if change == "consent" else ([], ROW_COUNT)
    assert ([finding.kind for finding in report.findings], sum(report.row_counts)) == expected


@run_in_loop
async def test_announced_rows_follow_the_files_and_serve_a_job_with_a_later_id(member, monkeypatch):
    async with member.run_in_background():
        member.handle_message(0, replace(member.create_assignment(7), job_id=5))
        await member.prefetch.future
        member.bank.delete_oldest_day()
        await member.prefetch.refresh_rows()
        await member.prefetch.future
        monkeypatch.delattr(DataLoader, "load_rows")
        member.start_job(7)
        await wait_until_async(lambda: member.reports)
    assert [(item.job_id, sum(item.row_counts)) for item in member.reports] == [(7, ROW_COUNT)]
    (job,) = load_history(member.config.directory).jobs
    assert (job.job_id, job.new_data_job_id) == (7, 7)


def apply_changes_after_calls(target, method_name, changes):
    """Apply one of `changes` after each call of the method, until none is left."""
    method, remaining = getattr(target, method_name), iter(changes)

    def call_method(*arguments):
        result = method(*arguments)
        next(remaining, lambda: None)()
        return result

    setattr(target, method_name, call_method)


def withdraw_columns(member, names):
    columns = [name for name in member.bank.spec.column_names if name not in names]
    save_consent(member.config.directory, Consent(label="label", columns=columns))


async def load_job(member):
    member.handle_message(0, Leadership(1))
    await member._load_job(member.create_assignment())
    (report,) = member.reports
    return report


@pytest.mark.parametrize("method_name", ["load_rows", "save_state"])
@run_in_loop
async def test_optional_columns_that_are_withdrawn_while_joining_are_withheld(member, method_name):
    member.bank.fit_spec(optional=(names := ("country", "risk", "velocity")))
    changes = [partial(withdraw_columns, member, names[:count]) for count in (1, 2, 3)]
    apply_changes_after_calls(member._loader, method_name, changes)
    findings = (await load_job(member)).findings
    assert tuple(item.column for item in findings if item.kind == "consent") == names


@pytest.mark.parametrize("method_name", ["load_rows", "save_state"])
@run_in_loop
async def test_required_column_that_is_withdrawn_while_joining_stops_the_join(member, method_name):
    changes = [partial(withdraw_columns, member, ["risk"])]
    apply_changes_after_calls(member._loader, method_name, changes)
    with suppress(consent.ConsentError):
        await load_job(member)
    assert not member.reports


@run_in_loop
async def test_files_that_change_during_every_read_are_read_twice(member):
    apply_changes_after_calls(member._loader, "load_rows", [member.bank.add_day] * 5)
    assert sum((await load_job(member)).row_counts) == 3 * ROW_COUNT


@pytest.mark.parametrize("copy_count", [1, 5])
@pytest.mark.parametrize("min_class_rows", [1000, 2000])
def test_sample_has_min_class_rows_distinct_rows(tmp_path, min_class_rows, copy_count):
    bank = WindowBank(tmp_path, day_count=1)
    pq.write_table(pa.concat_tables([bank.draw_table(None, 2500, 0)] * copy_count), bank.paths[0])
    bank.config.min_class_rows = min_class_rows
    bank.run_job()
    assert len(np.unique(bank.checked.rows.negative, axis=0)) >= min_class_rows
    assert bank.row_count == 2500 * copy_count


@pytest.mark.parametrize("change", ["consent", "deletion"])
@run_in_loop
async def test_invalid_samples_are_deleted_during_a_job(member, change):
    directory = member.config.directory
    member._read_files(member.create_assignment())
    member._loader.prepare_partitions()
    async with member.run_in_background():
        member.start_job()
        await wait_until_async(lambda: member.reports)
        assert len(list(directory.glob("cache/*.partition"))) == 2
        if change == "consent":
            save_consent(directory, Consent(label="label", columns=[]))
        else:
            for _ in range(2):
                member.bank.delete_oldest_day()
        await assert_condition_is_reached(lambda: not list(directory.glob("cache/*.partition")))


@run_in_loop
async def test_member_retries_after_a_failed_computation(member):
    member.training_errors = [MemoryError(), MemoryError()]
    async with member.run_in_background():
        member.start_job()
        await assert_condition_is_reached(lambda: member.trained_versions)
    assert member.trained_versions == [0] and member.read_state() == ("label", 1)


@run_in_loop
async def test_member_declines_if_it_cannot_send_its_first_update(member):
    member.session.submit_update = Mock(side_effect=OverflowError())
    async with member.run_in_background():
        member.start_job()
        await assert_condition_is_reached(lambda: member.session.has_declined(1))


@run_in_loop
async def test_blocked_reads_leave_the_default_executor_to_the_model_file(member):
    loop = asyncio.get_running_loop()
    is_blocked, is_released = threading.Event(), threading.Event()
    loop.set_default_executor(ThreadPoolExecutor(1))
    member._read_files = lambda assignment: is_blocked.set() or is_released.wait()
    try:
        async with member.run_in_background():
            member.start_job()
            await wait_until_async(is_blocked.is_set)
            future = loop.run_in_executor(None, member.promotion_follower.update_store)
            await assert_condition_is_reached(future.done)
    finally:
        is_released.set()


def run_file_check(bank, schema):
    """Return the error, or None."""
    try:
        check._check_files(bank.config, bank.loader, schema, None, lambda line: None)
    except FedaucError as error:
        return error
    return None


def test_check_without_a_known_job_uses_the_pinned_label(tmp_path):
    bank = WindowBank(tmp_path, change=lambda c: {"is_fraud": c["label"], "label": None})
    save_consent(tmp_path, Consent(label="is_fraud"))
    assert run_file_check(bank, Schema()) is None


def test_check_does_not_read_withheld_columns(tmp_path):
    bank = WindowBank(tmp_path, day_count=1, change=lambda c: {"risk": c["channel"]})
    bank.fit_spec(optional=("risk",))
    schema = Schema(1, "label", bank.spec)
    assert "'risk'" in str(run_file_check(bank, schema))
    save_consent(tmp_path, Consent(columns=sorted(set(bank.spec.column_names) - {"risk"})))
    assert run_file_check(bank, schema) is None


def test_history_and_its_directory_are_synced(tmp_path, monkeypatch):
    is_file = []
    monkeypatch.setattr(files, "sync_path", lambda path: is_file.append(path.is_file()))
    save_history(tmp_path, DataHistory())
    assert is_file == [True, False]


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
    monkeypatch.setattr("os._exit", (exit_statuses := []).append)
    for _ in range(2):
        run_member(directory, data="rows.csv")
    assert exit_statuses == [0, 0]


# A member's record of a job omits a column that the member withheld.


def test_recorded_columns_omit_a_withheld_column(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    bank.fit_spec(ignore=("risk",))
    bank.run_job()
    bank.fit_spec(optional=("risk",))
    if "consent:risk" not in bank.run_job():
        pytest.fail("the column 'risk' is not withheld")
    assert "risk" not in bank.checked.columns  # `SentRecord.add_report` writes this list.
