import pytest

from fedauc.pki.authority import CertificateError
from fedauc.pki.certificates import Credentials
from fedauc.transport.endpoints import TransportError
from tests.transport.support import run_in_loop

SIDES = [("member", "replica"), ("replica", "member")]


def load_with_revocation(credentials, revoked):
    (credentials.directory / "revocations.json").write_text(f"[{revoked.identity.serial}]")
    return Credentials(credentials.directory)


@pytest.mark.parametrize(("side", "peer"), SIDES)
@run_in_loop
async def test_each_side_refuses_a_stored_revocation(network, side, peer):
    setattr(network, side, load_with_revocation(getattr(network, side), getattr(network, peer)))
    await network.serve()
    with pytest.raises(TransportError, match=f"certificate of {peer} .* is revoked"):
        await network.connect()
    assert network.dialed.connections == []


def test_masking_key_of_a_revoked_replica_is_refused(network):
    signature = network.replica.sign_key(b"key")
    assert network.member.verify_key(b"key", signature) == 0
    with pytest.raises(CertificateError, match="replica 0 is revoked"):
        load_with_revocation(network.member, network.replica).verify_key(b"key", signature)
