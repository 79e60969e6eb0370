import pytest

from fedauc.client.operator import key_changes


@pytest.fixture(autouse=True)
def disable_revocation_fetch(monkeypatch):
    """Calls of `enroll_identity` must not dial the example addresses. Subprocesses still fetch."""
    monkeypatch.setattr(key_changes, "fetch_allowlist", lambda _: None)
