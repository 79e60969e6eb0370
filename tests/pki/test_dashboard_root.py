import ssl
from urllib.parse import urlsplit

import pytest
from cryptography import x509

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment
from fedauc.pki.authority import Authority, decode_key, encode_certificate
from fedauc.pki.certificates import Credentials, read_certificate
from testing.credentials import enroll_copy


def is_server_trusted(authority_path, server_context, host):
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=authority_path)
    client = context.wrap_bio(responses, requests, server_hostname=host)
    for side in (client, server_context.wrap_bio(requests, responses, server_side=True)):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


@pytest.mark.parametrize("replica_host", ["r0.example.org", "192.0.2.1", "2001:db8::1"])
def test_dashboard_root_authenticates_only_the_hosts_of_the_replicas(tmp_path, replica_host):
    create_deployment(tmp_path, [ReplicaAddress(replica_host, 1, 2, 3)])
    operator, replica = tmp_path / "operator", tmp_path / "replicas" / "0"
    root_path = operator / "dashboard-ca.pem"
    assert root_path.exists()
    assert is_server_trusted(root_path, Credentials(replica).get_dashboard_context(), replica_host)
    key = decode_key((operator / "ca-key.pem").read_bytes())
    authority = Authority(key, read_certificate(operator / "ca.pem"))
    public_key = read_certificate(replica / "certificate.pem").public_key()
    for host in ("bank.example.org", "192.0.2.2", "2001:db8::2"):
        certificate = authority.issue_certificate("replica", "0", public_key, host=host)
        (replica / "certificate.pem").write_bytes(encode_certificate(certificate))
        context = Credentials(replica).get_dashboard_context()
        assert is_server_trusted(operator / "ca.pem", context, host)
        assert not is_server_trusted(root_path, context, host)


def test_each_uri_of_a_replica_certificate_has_a_host(tmp_path):
    """Go refuses a URI without a host under a root with name constraints."""
    create_deployment(tmp_path, [ReplicaAddress("localhost", 1, 2, 3)])
    for output_directory in (None, tmp_path / "replacement"):
        directory = enroll_copy(tmp_path, "replica", "0", output_directory).directory
        extensions = read_certificate(directory / "certificate.pem").extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        uris = names.get_values_for_type(x509.UniformResourceIdentifier)
        assert [urlsplit(uri).hostname for uri in uris] == ["key.invalid"]
