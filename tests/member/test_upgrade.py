"""A member's directory that fedauc 0.2.0 or 0.3.0 wrote."""

import json

import msgspec
import pyarrow.parquet as pq
import pytest

from fedauc.api import load_model
from fedauc.data.spec import NumericFeature
from fedauc.deployment.config import load_member_config
from fedauc.member.consent import Consent, ConsentError, save_consent
from fedauc.member.data_loader import DataLoader
from tests.member.support import WindowBank, replace_column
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

    # An empty column is a fault only against a history.
    column = next(item.column for item in spec.features if isinstance(item, NumericFeature))
    table = pq.read_table(path := root / "data/members/bank_0/day-3.parquet")
    pq.write_table(replace_column(table, column, [float("nan")] * len(table)), path)
    checked = loader.load_rows(9, model.label, spec, (99, 99), 0)
    assert [(fault.kind, fault.column) for fault in checked.faults] == [("missing_values", column)]
    assert sum(loader.register_rows(checked).row_counts) == 2 * len(table)
    assert loader.save_state() is None
    history = json.loads(history_path.read_text())
    assert (old_history["format_version"], history["format_version"]) == (format_version, 3)
    assert history["digest_key"] == old_history["digest_key"]
    assert len(history["jobs"]) == len(old_history.get("profiles") or old_history["jobs"]) + 1


@pytest.mark.parametrize("factor, offset", [(-1, 0), (0, -999)])
def test_history_without_quantiles_hides_no_distribution_fault(tmp_path, factor, offset):
    bank = WindowBank(tmp_path)
    statistics = msgspec.to_builtins(bank.spec.statistics)
    for column in statistics["columns"].values():
        del column["quantiles"]
    profile = {"job_id": 0, "row_counts": [240, 4560], "checksum": "", "statistics": statistics}
    history = {"format_version": 1, "digest_key": "", "profiles": [profile]}
    (tmp_path / "data-history.json").write_text(json.dumps(history))
    save_consent(tmp_path, Consent(label="label", columns=bank.spec.column_names))
    bank.restart()
    assert bank.run_job() == {}
    findings = bank.run_day(lambda columns: {"amount": factor * columns["amount"] + offset})
    assert findings == {"distribution:amount": True}
