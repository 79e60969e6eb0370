"""Changes that the authority's roster has, and the cluster's log still lacks."""

import pytest

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.deployment.roster import mark_replaced, mark_revoked
from tests.coordinator.runbook import open_runbook


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an event lists only revocations")
def test_audit_lists_a_key_restore_that_is_published_with_a_revocation(tmp_path):
    with open_runbook(tmp_path) as runbook:
        directory = runbook.cluster.directory
        applicant = Applicant("member", "member_0000", output_directory=tmp_path / "new")
        enroll_applicants(directory, [applicant])
        mark_replaced(directory / "operator")
        mark_revoked(directory / "operator", "member", "member_0001")
        runbook.client.publish_roster()
        events = runbook.client.list_audit_events()
        assert any("member member_0000" in event.subjects for event in events)
