"""The fixtures hold what the upgrade tests rely on."""

from datetime import UTC, datetime

import pytest
from cryptography import x509

from tests.upgrade.support import extract_fixture


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_certificates_are_valid_for_a_century(release, tmp_path):
    root = extract_fixture(release, tmp_path)
    paths = [*root.rglob("certificate.pem"), *root.rglob("ca.pem")]
    assert paths
    for path in paths:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc < datetime(2020, 1, 1, tzinfo=UTC)
        assert certificate.not_valid_after_utc > datetime(2120, 1, 1, tzinfo=UTC)
