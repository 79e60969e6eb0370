import pytest

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.certificates import Credentials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the roster lists the old keys")
def test_restore_with_an_outdated_roster_revokes_the_old_machine(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    roster_path = directory / "operator" / "roster.json"
    outdated_roster = roster_path.read_bytes()
    for name in ("old", "new"):
        roster_path.write_bytes(outdated_roster)
        enroll_applicants(directory, [Applicant("replica", "1", output_directory=tmp_path / name)])
    serials = Credentials(tmp_path / "new").revocations.serials
    assert Credentials(tmp_path / "old").identity.is_revoked(serials)
