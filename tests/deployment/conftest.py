import pytest

from fedauc.cli import enroll


@pytest.fixture(autouse=True)
def disable_revocation_fetch(monkeypatch):
    """Calls of `enroll_identity` must not dial the example addresses. Subprocesses still fetch."""
    monkeypatch.setattr(enroll, "fetch_revocations", lambda _: None)
