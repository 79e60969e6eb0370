"""What a restored cluster and its old machines still answer."""

import pytest

from fedauc.client.key_changes import create_roster_request
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import edit_roster, load_roster
from fedauc.pki.allowlist import Allowlist, create_key_change
from tests.replication.support import ScriptedCluster

ARCHIVE_URL = "archive"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a write checks the archive")
def test_idle_old_quorum_confirms_no_read_after_a_restore_from_the_archive():
    cluster = ScriptedCluster(3, archive_url=ARCHIVE_URL)
    cluster.commit_entry(b"promotion")
    old_leader, stale_reads = cluster.find_leader(), []
    cluster.separate_machines(range(3))
    cluster.force_generation(cluster.start_machines(range(3)), ARCHIVE_URL)
    cluster.scheduler.run_for(60)
    old_leader.execute_action(old_leader.log.confirm_leadership, lambda: stale_reads.append(True))
    cluster.scheduler.run_for(5)
    assert not stale_reads


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only revocations are sent again")
def test_replaced_key_stays_refused_after_a_restore_from_an_earlier_copy(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    for name in ("lost", "new"):
        applicant = Applicant("operator", "alice", output_directory=tmp_path / name)
        enroll_applicants(tmp_path, [applicant])
    operator_directory = tmp_path / "operator"
    certificates = load_roster(operator_directory).list_certificates("operator", "alice")
    lost_identity, new_identity = (certificate.identity for certificate in certificates)
    with edit_roster(operator_directory) as roster:
        roster.allowlist = Allowlist().apply_changes([create_key_change(new_identity)])
    if not roster.allowlist.describe_refusal(lost_identity):
        pytest.fail("the allowlist admits lost_identity before the restore")
    request = create_roster_request(operator_directory)
    restored_allowlist = Allowlist().apply_changes(request.revocations).add_serials(request.serials)
    assert restored_allowlist.describe_refusal(lost_identity)
