"""What old logs still reveal."""

import pytest

from fedauc.api import load_model
from tests.upgrade.support import extract_fixture, run_fixture


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="committed entries never change")
def test_upgrade_removes_the_rare_values_that_0_2_0_logged(tmp_path):
    root = extract_fixture("0.2.0", tmp_path)
    spec = load_model(root / "version-12.safetensors").feature_spec
    rare_value = spec.features[spec.column_names.index("merchant")].lookup_values[-1]
    with run_fixture(root):
        paths = list(root.glob("deployment/replicas/*/log/*.segment"))
    assert not any(rare_value.encode() in path.read_bytes() for path in paths)
