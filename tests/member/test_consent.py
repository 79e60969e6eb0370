"""After a member's first job, an entry that consent.toml lacks allows nothing."""

import asyncio
import os
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.api import extend_consent
from fedauc.data.errors import DataError
from fedauc.data.features.spec import CategoricalFeature
from fedauc.data.features.split import SplitRule
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member import member as member_module
from fedauc.member.consent import (
    CONSENT_FILE,
    Consent,
    ConsentError,
    load_consent,
    modify_consent,
    save_consent,
)
from fedauc.protocol.compressed_spec import InvalidSpecError
from fedauc.protocol.member_messages import (
    Assignment,
    Leadership,
    decode_member_message,
    encode_message,
)
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from testing.window_bank import WindowBank
from tests.support import wait_until_async
from tests.transport.support import run_in_loop


def is_accepted(bank, label="label"):
    try:
        bank.run_job(label)
    except ConsentError:
        return False
    return True


def test_consent_that_root_adds_belongs_to_the_owner_of_the_directory(tmp_path, monkeypatch):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config, owned_paths = load_member_config(tmp_path / "members/bank"), []
    config.model_name = "mule"
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "chown", lambda path, *_, **__: owned_paths.append(path.name))
    modify_consent(config, lambda _: Consent(label="label"))
    assert owned_paths == ["models", "mule", CONSENT_FILE]


@pytest.fixture
def bank(tmp_path):
    labels = "chargeback", "is_pep"
    return WindowBank(tmp_path, day_count=1, change=lambda c: dict.fromkeys(labels, c["label"]))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("line_count", [None, 0, 1, 2, 3])
def test_deleted_or_truncated_file_allows_no_column(bank, line_count, is_restarted):
    bank.run_job()
    path = bank.directory / CONSENT_FILE
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:line_count]))
    if line_count is None:
        path.unlink()
    if is_restarted:
        bank.restart()
    assert not is_accepted(bank)
    extend_consent(bank.directory, label="label", columns=bank.spec.column_names)
    assert is_accepted(bank) and not is_accepted(bank, "is_pep")


def test_empty_file_allows_no_first_job(bank):
    (bank.directory / CONSENT_FILE).touch()
    assert not is_accepted(bank)


def test_removed_label_leaves_only_the_other_labels(bank):
    bank.run_job()
    extend_consent(bank.directory, label="chargeback")
    path = bank.directory / CONSENT_FILE
    path.write_text(path.read_text().replace('label = "label"\n', ""))
    labels = "is_pep", "chargeback", "label", "is_pep"
    assert [is_accepted(bank, label) for label in labels] == [False, True, False, False]


KEY_ROLES = "id_column", "split_column", "time_column", "rule_id_column"


def name_key_column(spec, role, column):
    if role == "id_column":
        return replace(spec, id_column=column)
    rule = replace(SplitRule((), None, 0.75), **{role.removeprefix("rule_"): column})
    return replace(spec, member_rule=rule)


@pytest.fixture
def keyed_bank(tmp_path):
    def add_keys(columns):
        dates = np.datetime64("1980-01-01") + np.arange(len(columns["label"]))
        return dict.fromkeys(["birth_date", "booking_date"], dates.astype(str))

    return WindowBank(tmp_path, day_count=1, change=add_keys)


@pytest.mark.parametrize("first_role", [None, "file", *KEY_ROLES])
@pytest.mark.parametrize("role", KEY_ROLES)
def test_key_column_needs_consent_in_every_role(keyed_bank, first_role, role):
    bank, spec = keyed_bank, keyed_bank.spec
    if first_role == "file":
        save_consent(bank.directory, Consent(label="label", columns=spec.column_names))
    else:
        bank.spec = name_key_column(spec, first_role, "booking_date") if first_role else spec
        assert is_accepted(bank) and is_accepted(bank)
    bank.spec = name_key_column(spec, role, "birth_date")
    assert not is_accepted(bank)
    extend_consent(bank.directory, columns=["birth_date"])
    assert is_accepted(bank) and "birth_date" in bank.checked.columns
    assert load_consent(bank.directory).id_column != "birth_date"


@pytest.mark.parametrize("role", KEY_ROLES)
def test_withdrawn_key_column_is_not_read_again(keyed_bank, role):
    bank, spec = keyed_bank, keyed_bank.spec
    bank.spec = name_key_column(spec, role, "birth_date")
    bank.run_job()
    save_consent(bank.directory, Consent(label="label", columns=spec.column_names))
    bank.loader.prepare_partitions()
    assert not bank.loader._cache.request.list_key_columns()
    assert not is_accepted(bank)
    assert "birth_date" not in (bank.directory / CONSENT_FILE).read_text()


@pytest.mark.parametrize("role", KEY_ROLES)
def test_key_column_needs_consent_even_as_an_optional_feature(keyed_bank, role):
    bank, columns = keyed_bank, keyed_bank.spec.column_names
    features = (*bank.spec.features, CategoricalFeature("birth_date", ("1980-01-01",)))
    spec = replace(bank.spec, features=features, optional_columns=("birth_date",))
    bank.spec = name_key_column(spec, role, "birth_date")
    assert is_accepted(bank)
    save_consent(bank.directory, Consent(label="label", columns=columns))
    assert not is_accepted(bank)
    bank.spec = spec
    assert is_accepted(bank)


def test_withheld_column_is_a_new_finding_in_the_first_job_of_each_withdrawal(bank):
    bank.fit_spec(optional=["risk"])
    was_withheld = False
    for is_withheld in np.random.default_rng(0).random(12) < 0.6:
        columns = [name for name in bank.spec.column_names if name != "risk" or not is_withheld]
        save_consent(bank.directory, Consent(label="label", columns=columns))
        bank.run_job()
        states = [item.is_steady for item in bank.report.findings if item.kind == "consent"]
        assert states == [was_withheld] * int(is_withheld)
        was_withheld = is_withheld


def test_symlink_stays_in_force_after_a_write(bank):
    target_path = bank.directory / "managed.toml"
    target_path.write_text('label = "label"')
    (bank.directory / CONSENT_FILE).symlink_to(target_path)
    bank.run_job()
    target_path.write_text('label = "label"\ncolumns = ["amount"]')
    assert load_consent(bank.directory).columns == ["amount"]


FILE_NAME = os.fsdecode(b"z\xfcrich.csv")
SOURCE = f"/private/{FILE_NAME}"


@pytest.mark.parametrize("error", [DataError(FILE_NAME), PermissionError(13, "denied", SOURCE)])
@run_in_loop
async def test_member_declines_and_retries_a_file_whose_name_is_not_utf8(
    tmp_path, monkeypatch, error
):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = SOURCE
    member, sent, attempts = member_module.Member(config), [], []

    def fail_to_load(assignment):
        attempts.append(assignment)
        raise error

    monkeypatch.setattr(member, "_load_job", fail_to_load)
    monkeypatch.setattr(member_module, "LOAD_RETRY_SECONDS", 0.01)
    member.connections[0] = SimpleNamespace(send=sent.append, discard_messages=lambda _: None)
    member.handle_message(0, Leadership(1))
    assignment = SimpleNamespace(job_id=1, plan=SimpleNamespace(first_kind="network"))
    task = asyncio.create_task(member._join_job(assignment))
    await wait_until_async(lambda: len(attempts) > 1 or task.done())
    assert task.cancel()
    reason = decode_member_message(sent[-1]).reason
    assert "rich.csv" in reason and "private" not in reason


@pytest.mark.parametrize("key", ["sum_noise", "regularization", "min_sum_rows"])
def test_member_refuses_weak_privacy_settings_unless_its_owner_allows_them(tmp_path, key):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    directory, value = tmp_path / "members" / "bank", int(key == "min_sum_rows")
    plan = encode_message(MemberPlan(TrainingSettings(**{key: value}), 1, 0, 1, (1, 1)))

    def read_files():
        config = load_member_config(directory)
        config.data = "data"
        member_module.Member(config)._read_files(Assignment(1, "job", "label", b"?", plan))

    with pytest.raises(ConsentError, match=f"job_minimums.{key} in member.toml"):
        read_files()
    with (directory / "member.toml").open("a") as file:
        file.write(f"[job_minimums]\n{key} = {value}\n")
    with pytest.raises(InvalidSpecError):  # The next check.
        read_files()
