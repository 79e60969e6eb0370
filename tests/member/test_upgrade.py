"""A member's directory that fedauc 0.2.0, 0.3.0 or 0.4.0 wrote."""

import json
from pathlib import Path

import pytest

from fedauc.api import load_model
from fedauc.data.partitions.loading import count_member_rows
from fedauc.data.storage.local import LocalFile
from fedauc.deployment.config import load_member_config
from fedauc.member.consent import Consent, ConsentError, save_consent
from fedauc.member.data_loader import DataLoader
from testing.window_bank import WindowBank
from tests.upgrade.support import extract_fixture


@pytest.mark.parametrize(("release", "format_version"), [("0.2.0", 1), ("0.3.0", 2)])
def test_consent_history_and_digest_key_stay_in_force(tmp_path, release, format_version):
    root = extract_fixture(release, tmp_path)
    config = load_member_config(root / "deployment/members/bank_0")
    config.data, history_path = (
        str(root / "data/members/bank_0"),
        config.directory / "data-history.json",
    )
    old_history, model = (
        json.loads(history_path.read_text()),
        load_model(config.directory / "model.safetensors"),
    )
    loader, spec = DataLoader(config), model.feature_spec
    with pytest.raises(ConsentError, match="no consent to the label"):
        loader.load_rows(9, "other", spec, (99, 99), 0)

    checked = loader.load_rows(9, model.label, spec, (99, 99), 0)
    assert checked.faults == []
    assert loader.register_rows(checked).row_counts == count_member_rows(config.data, model.label)
    assert loader.save_state() is None
    history = json.loads(history_path.read_text())
    assert (old_history["format_version"], history["format_version"]) == (format_version, 4)
    assert history["digest_key"] == old_history["digest_key"]


def test_files_that_fedauc_0_4_left_out_are_named_once(tmp_path):
    bank = WindowBank(tmp_path, day_count=2)
    history = json.loads(Path(__file__).with_name("data-history-0.4.0.json").read_text())
    history["faults"][0][0] = LocalFile.from_path(bank.paths[1]).compute_checksum()
    (tmp_path / "data-history.json").write_text(json.dumps(history))
    save_consent(tmp_path, Consent(format_version=2, label="label", columns=bank.spec.column_names))
    bank.restart()
    assert bank.run_job() == {"source": False} and bank.report.has_new_data
    assert bank.checked.findings[0].detail == str(bank.paths[1])
    assert bank.run_day() == {}
    stored = json.loads((tmp_path / "data-history.json").read_text())
    assert (stored["format_version"], stored["digest_key"]) == (4, history["digest_key"])
